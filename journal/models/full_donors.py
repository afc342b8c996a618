#!/usr/bin/env python3
"""Fills 128 real nodes, 100 with space for 150 chunks and 28 for 1,500, and crashes a fifth at 50%.

Usage: full_donors.py ZIRCON_COMMAND CLUSTER_DIRECTORY
"""
import collections
import json
import os
import pathlib
import random
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

SMALL_QUOTA_BYTES = 9_160_000
LARGE_QUOTA_BYTES = 53_750_000
FILE_SIZE_BYTES = 1_000_000
REPLICA_COUNT = 12
zircon_command, cluster_directory = sys.argv[1:]
state_file = pathlib.Path(cluster_directory, "cluster.json")
contents_by_link = {}


def run_cluster_command(*arguments):
    subprocess.run([zircon_command, "cluster", *arguments, "--dir", cluster_directory], check=True, capture_output=True)


def list_running_nodes():
    return [node for node in json.loads(state_file.read_text())["nodes"] if not node["crashed"]]


def send_request(node, path, body=None):
    headers = {"Authorization": "Bearer " + node["apiToken"], "Content-Type": "application/octet-stream"}
    with urllib.request.urlopen(urllib.request.Request(node["apiUrl"] + path, body, headers), timeout=300) as response:
        return response.read()


def count_copies():
    """Returns the number of copies of each key, from copies of the running nodes' indexes."""
    copy_counts = collections.Counter()
    for node in list_running_nodes():
        with tempfile.TemporaryDirectory() as directory:
            for path in pathlib.Path(node["dataDir"], "chunks").glob("index-v1.sqlite*"):
                shutil.copy(path, directory)
            index = sqlite3.connect(os.path.join(directory, "index-v1.sqlite"))
            copy_counts.update(key for (key,) in index.execute("SELECT key FROM chunks"))
            index.close()
    return copy_counts


def get_used_share(chunk_count):
    statuses = [json.loads(send_request(node, "/v1/status")) for node in list_running_nodes()]
    return REPLICA_COUNT * 32768 * chunk_count / sum(status["storage"]["capacityBytes"] for status in statuses)


def publish_file():
    content = os.urandom(FILE_SIZE_BYTES)
    answer = send_request(random.choice(list_running_nodes()), "/v1/files?name=file", content)
    contents_by_link[json.loads(answer)["link"]] = content


def publish_until(share, chunks_per_file):
    share_per_file = get_used_share(chunks_per_file)
    try:
        while len(contents_by_link) * share_per_file < share:
            publish_file()
    except urllib.error.HTTPError as error:
        print("first refusal: HTTP", error.code, flush=True)
    print(f"{len(contents_by_link)} files use {len(contents_by_link) * share_per_file:.1%} of the space", flush=True)


try:
    run_cluster_command("up", "--nodes=128", "--nodes-per-process=32", f"--storage={SMALL_QUOTA_BYTES // 1000}kB",
                        "--path-cache=0", "--upload-limit=2500kB/s", "--jvm-option=-Xmx1500m")
    # A node reads the quota when it starts.
    state = json.loads(state_file.read_text())
    state["settings"]["storageBytes"] = LARGE_QUOTA_BYTES
    state_file.with_suffix(".new").write_text(json.dumps(state))
    state_file.with_suffix(".new").replace(state_file)
    run_cluster_command("restart", "--node", ",".join(map(str, random.sample(range(128), 28))))

    probe_count = len(count_copies())
    publish_file()
    file_chunk_count = len(count_copies()) - probe_count
    publish_until(0.5, file_chunk_count)
    saved_keys = list(count_copies())
    run_cluster_command("crash", "--node", ",".join(map(str, random.sample(range(128), 25))))
    crash_time = time.monotonic()
    short_count = len(saved_keys)
    while short_count > 0 and time.monotonic() - crash_time < 900:
        time.sleep(30)
        counts = count_copies()
        short_count = sum(counts[key] < REPLICA_COUNT for key in saved_keys)
        print(f"{time.monotonic() - crash_time:.0f} s: {short_count} of {len(saved_keys)} chunks lack copies", flush=True)
    publish_until(1, file_chunk_count)
    for link, expected in contents_by_link.items():
        assert send_request(random.choice(list_running_nodes()), "/v1/files/" + link.removeprefix("zircon://")) == expected
    print(f"read back {len(contents_by_link)} files; load average {os.getloadavg()[1]:.0f}")
finally:
    run_cluster_command("down")

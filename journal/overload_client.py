"""Open-loop chunk load on a local cluster, with a fifth restarted with empty disks. It reads no slot files.

Usage: overload_client.py ZIRCON CLUSTER_DIRECTORY OUTPUT_JSON
"""
import asyncio, collections, hashlib, json, os, random, sys, time

DURATION_S, WIPE_AT_S, REQUEST_TIMEOUT_S = 90, 30, 120
INSERT_RATE, SAVED_FETCH_RATE, ABSENT_FETCH_RATE = 30, 35, 2
zircon, cluster_directory, output_path = sys.argv[1:]
with open(f"{cluster_directory}/cluster.json") as cluster_file:
    nodes = json.load(cluster_file)["nodes"]
seed = random.SystemRandom().randrange(2**31)
generator = random.Random(seed)
wiped_indexes = sorted(generator.sample(range(len(nodes)), len(nodes) // 5))
records, saved_keys, timer_delays, loads, tasks, wipe = [], [], [], [], [], {}
origin = time.monotonic()


def get_time():
    return time.monotonic() - origin


async def exchange_http(index, method, path, body):
    host, port = nodes[index]["apiUrl"].removeprefix("http://").rstrip("/").split(":")
    reader, writer = await asyncio.open_connection(host, int(port))
    try:
        writer.write(f"{method} {path} HTTP/1.1\r\nHost: {host}:{port}\r\nConnection: close\r\n"
                     f"Authorization: Bearer {nodes[index]['apiToken']}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines[1:] if line)
        return int(lines[0].split()[1]), headers, await reader.readexactly(int(headers["content-length"]))
    finally:
        writer.close()


async def send_request(kind, index, scheduled, key=None):
    body = os.urandom(32768) if kind == "insert" else b""
    key = hashlib.sha256(body).hexdigest() if body else key
    record = dict(kind=kind, node=index, scheduled=scheduled, sent=get_time(), wrong=False)
    try:
        status, headers, content = await asyncio.wait_for(
            exchange_http(index, "PUT", "/v1/chunks", body) if body else exchange_http(index, "GET", f"/v1/chunks/{key}", b""),
            REQUEST_TIMEOUT_S)
        if status == 503:
            is_correct = "retry-after" in headers
        elif kind == "insert":
            is_correct = status == 201 and json.loads(content)["key"] == key
        elif kind == "absent":
            is_correct = status == 404
        else:
            is_correct = status == 200 and hashlib.sha256(content).hexdigest() == key
        record.update(status=status, wrong=not is_correct)
    except (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError) as error:
        record["status"] = type(error).__name__
    record["ended"] = get_time()
    records.append(record)
    if record["status"] == 201:
        saved_keys.append(key)
        await send_request("fresh", (index + generator.randrange(1, len(nodes))) % len(nodes), get_time(), key)
    return record


async def generate_load(kind, rate):
    scheduled = 0
    while (scheduled := scheduled + generator.expovariate(rate)) < DURATION_S:
        await asyncio.sleep(scheduled - get_time())
        if kind != "saved" or saved_keys:
            key = generator.choice(saved_keys) if kind == "saved" else os.urandom(32).hex()
            tasks.append(asyncio.create_task(send_request(kind, generator.randrange(len(nodes)), scheduled, key)))


async def measure_timer_delay():
    while True:
        start = get_time()
        await asyncio.sleep(0.01)
        timer_delays.append(get_time() - start - 0.01)
        loads.append(os.getloadavg()[0])


async def wipe_fifth():
    await asyncio.sleep(WIPE_AT_S)
    wipe["start"] = get_time()
    process = await asyncio.create_subprocess_exec(
        zircon, "cluster", "restart", "--dir", cluster_directory, "--wipe", "--node", ",".join(map(str, wiped_indexes)))
    wipe.update(exit_code=await process.wait(), end=get_time())


async def read_back(keys):
    for key in keys:
        await send_request("read-back", generator.randrange(len(nodes)), get_time(), key)


def format_percentiles(values):
    values = sorted(values)
    return f"p50 {values[len(values) // 2]:.3f} p99 {values[len(values) * 99 // 100]:.3f} max {values[-1]:.3f}"


async def run_load():
    timer_task = asyncio.create_task(measure_timer_delay())
    await asyncio.gather(generate_load("insert", INSERT_RATE), generate_load("saved", SAVED_FETCH_RATE),
                         generate_load("absent", ABSENT_FETCH_RATE), wipe_fifth())
    await asyncio.gather(*tasks)
    timer_task.cancel()
    await asyncio.gather(*(read_back(saved_keys[offset::8]) for offset in range(8)))


asyncio.run(run_load())
with open(output_path, "w") as output_file:
    json.dump(dict(seed=seed, wiped=wiped_indexes, wipe=wipe, records=records), output_file)
print(f"seed {seed}, wiped {wiped_indexes}, {wipe}, load {min(loads):.0f} to {max(loads):.0f}")
print("timer delay, s:", format_percentiles(timer_delays))
print("send delay, s:", format_percentiles(record["sent"] - record["scheduled"] for record in records))
for kind in ("insert", "saved", "fresh", "absent", "read-back"):
    selected = [record for record in records if record["kind"] == kind]
    latencies = [record["ended"] - record["scheduled"] for record in selected]
    print(kind, len(selected), dict(collections.Counter(record["status"] for record in selected)), format_percentiles(latencies),
          "over 5 s:", sum(latency > 5 for latency in latencies), "wrong:", sum(record["wrong"] for record in selected))

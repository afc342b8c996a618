"""Checks promises of the manual through the CLI and HTTP, on 20 loopback nodes that it starts.

Usage: manual_check.py OLD_CHECKOUT NEW_CHECKOUT DIRECTORY STEP...
Nodes keep running between invocations. The step `stop` ends them.
"""
import base64, hashlib, http.client, json, os, re, shutil, signal, socket, sqlite3, stat, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OLD, NEW = (f"{Path(p).resolve()}/bin/zircon" for p in sys.argv[1:3])
os.chdir(sys.argv[3])
os.umask(0o022)
os.environ["XDG_STATE_HOME"] = os.path.abspath("state")
os.environ["ZIRCON_DATA_DIR"] = os.path.abspath("default")
NODES, FIRST_PORT, CHUNK_BYTES, SLOT_BYTES = range(20), 8640, 32768, 32836
STATE_FILE = Path("check.json")
state = json.loads(STATE_FILE.read_text()) if STATE_FILE.exists() else {"pids": {}, "links": {}, "keys": [], "absent": []}
pool = ThreadPoolExecutor(8)


def report(name, passed, detail=""):
    print(time.strftime("%T"), "PASS" if passed else "FAIL", name, str(detail)[:400], flush=True)


def run_cli(*arguments, command=NEW, stdin=b""):
    return subprocess.run([command, *map(str, arguments)], input=stdin, capture_output=True, timeout=400)


def expect_exit(name, code, *arguments):
    result = run_cli(*arguments)
    lines = [line for line in result.stderr.decode().splitlines() if line.startswith("zircon:")]
    report(name, result.returncode == code and (code == 0 or len(lines) == 1), (result.returncode, lines))
    return result


def start_node(node, *options, command=NEW, prefix=()):
    with open(f"n{node}.log", "ab") as log:
        process = subprocess.Popen([*prefix, command, "node", "--data-dir", f"n{node}", *options],
                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    state["pids"][str(node)] = process.pid
    return process


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def stop_nodes(nodes, signal_number=signal.SIGKILL):
    pids = [state["pids"].pop(str(node)) for node in nodes if str(node) in state["pids"]]
    for pid in filter(is_running, pids):
        os.killpg(pid, signal_number)
    wait_until(lambda: not any(map(is_running, pids)))
    time.sleep(1)


def wait_until(condition, timeout_s=240):
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        try:
            if condition():
                return True
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(1)
    return False


def send(node, method, path, body=None, headers=None, token=None):
    connection = http.client.HTTPConnection(Path(f"n{node}/api-url").read_text().strip()[7:].rstrip("/"), timeout=120)
    token = Path(f"n{node}/api-token").read_text().strip() if token is None else token
    connection.request(method, path, body, {**({"Authorization": "Bearer " + token} if token else {}), **(headers or {})})
    response = connection.getresponse()
    response.body = response.read()
    connection.close()
    return response


def get_status(node):
    return send(node, "GET", "/v1/status").body.decode()


def wait_until_ready(nodes):
    report("nodes ready", wait_until(lambda: all(json.loads(get_status(node))["ready"] for node in nodes)), list(nodes))


def insert_chunk(node):
    chunk = os.urandom(CHUNK_BYTES)
    response = send(node, "PUT", "/v1/chunks", chunk)
    if response.status == 201:
        state["keys"].append(hashlib.sha256(chunk).hexdigest())
    return response.status


def fetch_chunk(node, key):
    response = send(node, "GET", "/v1/chunks/" + key)
    return "wrong" if response.status == 200 and hashlib.sha256(response.body).hexdigest() != key else response.status


def count_values(values):
    values = list(values)
    return {value: values.count(value) for value in set(values)}


def fetch_all(nodes):
    return count_values(pool.map(lambda row: fetch_chunk(nodes[row[0] % len(nodes)], row[1]), enumerate(state["keys"])))


def list_stored_keys(node):
    data = Path(f"n{node}/chunks/chunks-v1.dat").read_bytes()
    return {hashlib.sha256(data[i + 68:i + SLOT_BYTES]).hexdigest() for i in range(0, len(data), SLOT_BYTES)}


def count_minimum_copies():
    stores = [list_stored_keys(node) for node in NODES]
    return min(sum(key in store for store in stores) for key in state["keys"])


def check_links(label):
    for index, (name, link) in enumerate(state["links"].items()):
        output = f"out-{label}-{index}"
        result = run_cli("get", link, "-o", output, "--data-dir", f"n{index + 5}")
        report(f"{label}: {name}", result.returncode == 0 and subprocess.call(["diff", "-r", name, output]) == 0, result.stderr)


def get_link_id(name):
    return state["links"][name].removeprefix("zircon://")


def step_old():
    run_cli("network", "init", "authority", "--seed", f"127.0.0.1:{FIRST_PORT}", "--seed", f"127.0.0.1:{FIRST_PORT + 1}", command=OLD)
    invites = []
    for role, count in (("publisher", 4), ("volunteer", 16), ("reader", 1)):
        invites += run_cli("network", "invite", "authority", "--role", role, "--count", count, command=OLD).stdout.decode().split()
    state["invites"] = invites
    for node in NODES:
        start_node(node, "--invite", invites[node], "--listen", f"127.0.0.1:{FIRST_PORT + node}", "--storage", "1GB", command=OLD)
    wait_until_ready(NODES)
    os.makedirs("secretcollection/книги/emptydirectory")
    sizes = {"secretfile-empty": 0, "secretfile-inline": 31744, "secretfile-stripe": 31745, "secretfile-large.mp4": 3_000_000}
    for name, size in {**sizes, "secretcollection/книги/文書.txt": 70000, "secretcollection/.hidden": 0}.items():
        Path(name).write_bytes((b"PLAINTEXTMARKER" + os.urandom(size))[:size])
    for name in [*sizes, "secretcollection"]:
        result = run_cli("put", name, "--data-dir", "n0", command=OLD)
        report("old put " + name, result.returncode == 0, result.stderr)
        state["links"][name] = result.stdout.decode().strip()
    print(count_values(insert_chunk(i % 4) for i in range(100)))
    state["tokens"] = [Path(f"n{node}/api-token").read_text() for node in NODES]


def step_upgrade():
    stop_nodes(NODES[:10])
    stop_nodes(NODES[10:], signal.SIGTERM)
    for node in NODES:
        start_node(node)
    wait_until_ready(NODES)
    report("tokens unchanged", state["tokens"] == [Path(f"n{node}/api-token").read_text() for node in NODES])
    statuses = fetch_all(NODES)
    report("old chunks", set(statuses) == {200}, statuses)
    check_links("upgrade")
    expect_exit("old authority mints", 0, "network", "invite", "authority", "--role", "reader")
    result = run_cli("get", "-", "-o", "-", "--invite", state["invites"][20], stdin=state["links"]["secretfile-stripe"].encode())
    report("old reader invite, link on stdin", result.stdout == Path("secretfile-stripe").read_bytes(), result.stderr)


def step_http():
    path, content = "/v1/files/" + get_link_id("secretfile-large.mp4"), Path("secretfile-large.mp4").read_bytes()
    absent = os.urandom(32).hex()
    state["absent"].append(absent)
    cases = [
        ("no token", 401, (5, "GET", path), {"token": ""}), ("wrong token", 401, (5, "GET", "/metrics"), {"token": "0" * 64}),
        ("Host", 403, (5, "GET", path), {"headers": {"Host": "example.org"}}),
        ("Origin", 403, (5, "GET", path), {"headers": {"Origin": "http://example.org"}}),
        ("volunteer insert", 403, (5, "PUT", "/v1/chunks", bytes(CHUNK_BYTES)), {}),
        ("short chunk", 400, (0, "PUT", "/v1/chunks", bytes(5)), {}), ("long chunk", 413, (0, "PUT", "/v1/chunks", bytes(CHUNK_BYTES + 1)), {}),
        ("damaged key", 400, (5, "GET", "/v1/chunks/" + absent[:-1]), {}), ("damaged link", 400, (5, "GET", path[:-1]), {}),
        ("absent key", 404, (5, "GET", "/v1/chunks/" + absent), {}),
        ("absent path", 404, (5, "GET", f"/v1/files/{get_link_id('secretcollection')}/secretmissing"), {}),
        ("empty range", 416, (5, "GET", path), {"headers": {"Range": "bytes=3000000-"}}),
        ("long request line", 400, (5, "GET", "/" + "a" * 17000), {}), ("long JSON", 413, (5, "POST", "/v1/tickets", b" " * 17000), {}),
        ("unknown ticket", 403, (5, "GET", "/t/" + "a" * 32), {"token": ""}),
    ]
    for name, expected, arguments, options in cases:
        response = send(*arguments, **options)
        report(name, response.status == expected and "problem+json" in response.getheader("Content-Type", ""), response.status)
    for value, expected in (("0-0", content[:1]), ("32739-32740", content[32739:32741]), ("-7", content[-7:]), ("2095000-9999999", content[2095000:])):
        response = send(6, "GET", path, headers={"Range": "bytes=" + value})
        report("range " + value, (response.status, response.body) == (206, expected))
    first, second = send(6, "HEAD", path, headers={"Range": "bytes=0-1"}), send(7, "GET", path, headers={"Range": "bytes=0-1,5-6"})
    etag = first.getheader("ETag")
    report("ignored ranges, ETag", (first.status, second.status, second.body, second.getheader("ETag")) == (200, 200, content, etag), etag)
    report("headers", second.getheader("Content-Disposition").startswith("attachment") and "no-store" in second.getheader("Cache-Control"))
    for headers, expected in (({"If-None-Match": etag}, 304), ({"If-Match": '"x"'}, 412), ({"If-Range": '"x"', "Range": "bytes=0-1"}, 200)):
        report(str(list(headers)), send(8, "GET", path, headers=headers).status == expected)
    link_body = json.dumps({"link": state["links"]["secretfile-large.mp4"]})
    code = re.search(r"#(?:\w+=)?(.+)", json.loads(send(0, "POST", "/v1/sign-ins", "{}").body)["url"])[1]
    session = send(0, "POST", "/v1/sessions", json.dumps({"code": code}), token="")
    token = json.loads(session.body)["token"]
    report("code works once, no cookie", send(0, "POST", "/v1/sessions", json.dumps({"code": code}), token="").status >= 400 and not session.getheader("Set-Cookie"))
    report("session cannot publish", send(0, "PUT", "/v1/chunks", bytes(CHUNK_BYTES), token=token).status in (401, 403))
    ticket = "/t/" + json.loads(send(0, "POST", "/v1/tickets", link_body, token=token).body)["ticket"]
    report("ticket reads", send(0, "GET", ticket, token="").body == content)
    send(0, "DELETE", "/v1/sessions", token=token)
    report("sign-out revokes", (send(0, "GET", ticket, token="").status, send(0, "GET", path, token=token).status) == (403, 401))


def create_absent_link():
    payload, checksum = b"\x01" + os.urandom(64), 0xFFFFFFFF
    for byte in payload:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    number, digits = int.from_bytes(payload + (checksum ^ 0xFFFFFFFF).to_bytes(4, "big"), "big"), ""
    while number:
        number, digit = divmod(number, 36)
        digits = "0123456789abcdefghijklmnopqrstuvwxyz"[digit] + digits
    return "zircon://" + digits


def step_cli():
    link = state["links"]["secretfile-stripe"]
    Path("truncated.invite").write_text(Path(state["invites"][20]).read_text()[:400])
    cases = [
        ("unknown option", 2, "get", "--unknown"), ("damaged link", 2, "get", link[:-1], "--data-dir", "n5"),
        ("damaged invite", 2, "get", link, "--invite", "truncated.invite"), ("unreadable path", 2, "put", "missing", "--data-dir", "n0"),
        ("no node", 1, "status"), ("locked directory", 1, "node", "--data-dir", "n5"),
        ("port in use", 1, "node", "--data-dir", "port", "--invite", state["invites"][5], "--listen", f"127.0.0.1:{FIRST_PORT}"),
        ("ambiguous rate", 2, "node", "--data-dir", "port", "--upload-limit", "2Mb/s"),
        ("absent link", 3, "get", create_absent_link(), "--data-dir", "n5"), ("check", 0, "check", link, "--data-dir", "n5"),
        ("get with the running node's invite", 0, "get", link, "-o", "same", "--data-dir", "n5", "--invite", state["invites"][5]),
        ("get with another invite", 2, "get", link, "-o", "other", "--data-dir", "n5", "--invite", state["invites"][20]),
        ("get with a volunteer invite", 2, "get", link, "-o", "volunteer", "--invite", state["invites"][6]),
    ]
    for case in cases:
        expect_exit(*case)
    result = run_cli("put", "-", "--name", "secretfile-stripe", "--data-dir", "n1", stdin=Path("secretfile-stripe").read_bytes())
    report("same file, new link", result.returncode == 0 and result.stdout.decode().strip() != link)
    for name, text in (("config.toml", "storage = ["), ("state.json", "{"), ("format-version", "2\n")):
        shutil.rmtree("damaged", ignore_errors=True)
        shutil.copytree("n5", "damaged")
        Path("damaged", name).write_text(text)
        result = run_cli("node", "--data-dir", "damaged")
        report("damaged " + name, result.returncode in (1, 2) and name.replace("-", " ").encode() in result.stderr, (result.returncode, result.stderr))


def step_resume():
    name = "secretfile-resumed"
    Path(name).write_bytes(os.urandom(30_000_000))
    process = subprocess.Popen([NEW, "put", name, "--data-dir", "n2"], stdout=subprocess.PIPE)
    wait_until(lambda: any(Path("state/zircon-uploads").iterdir()))
    stop_nodes([2])
    process.kill()
    files = list(Path("state/zircon-uploads").iterdir())
    report("interrupted put: no link, private resume file", not process.stdout.read() and len(files) == 1
           and files[0].stat().st_mode & 0o077 == 0 and name.encode() not in files[0].read_bytes())
    start_node(2)
    wait_until_ready([2])
    state["links"][name] = expect_exit("resumed put", 0, "put", name, "--data-dir", "n2").stdout.decode().strip()
    report("resume file deleted", not any(Path("state/zircon-uploads").iterdir()))
    os.mkdir("download")
    arguments = ["get", state["links"][name], "-o", "download/file", "--data-dir", "n9"]
    process = subprocess.Popen([NEW, *arguments])
    while process.poll() is None and not any(file.stat().st_size > 1e6 for file in Path("download").rglob("*")):
        time.sleep(0.01)
    process.kill()
    report("interrupted get leaves no output file", not Path("download/file").exists(), os.listdir("download"))
    expect_exit("resumed get", 0, *arguments)
    report("resumed bytes", Path("download/file").read_bytes() == Path(name).read_bytes(), os.listdir("download"))


def step_admission():
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.bind(("127.0.0.1", 0))
        client.settimeout(3)
        for header in (b"", b"\x40", b"\xc0\0\0\0\x01\x14", b"\xc0\x1a\x2a\x3a\x4a\x14"):
            for _ in range(25):
                client.sendto(header + os.urandom(1250), ("127.0.0.1", FIRST_PORT))
        try:
            report("no reply without an invite", False, client.recv(2000))
        except TimeoutError:
            report("no reply without an invite", True)
    run_cli("network", "init", "foreign", "--seed", f"127.0.0.1:{FIRST_PORT}")
    invite = run_cli("network", "invite", "foreign", "--role", "reader").stdout.decode().strip()
    expect_exit("invite of another network", 75, "get", state["links"]["secretfile-stripe"], "-o", "-", "--invite", invite)
    duplicate = start_node(20, "--invite", state["invites"][7], "--listen", f"127.0.0.1:{FIRST_PORT + 20}")
    report("invite used twice", wait_until(lambda: "invite_conflict" in get_status(20) + get_status(7), 90),
           [(node, json.loads(get_status(node))["problems"]) for node in (7, 20)])
    report("first node still ready", json.loads(get_status(7))["ready"])
    duplicate.terminate()
    report("SIGTERM", duplicate.wait() == 143 and not Path("n20/api-url").exists())
    del state["pids"]["20"]


def step_disks():
    """Damages the stores of a fifth of the nodes, each in another way."""
    shutil.copytree("n15/chunks", "backup")
    print(count_values(insert_chunk(i % 4) for i in range(60)))
    stop_nodes([12, 13, 14, 15])
    with open("n12/chunks/chunks-v1.dat", "r+b") as file:
        for offset in range(1000, os.path.getsize(file.name), SLOT_BYTES):
            os.pwrite(file.fileno(), b"corrupt", offset)
    for file in Path("n13/chunks").glob("index*"):
        file.write_bytes(os.urandom(8192))
    os.truncate("n14/chunks/chunks-v1.dat", 10 * SLOT_BYTES + 5)
    shutil.rmtree("n15/chunks")
    os.rename("backup", "n15/chunks")
    for node in (12, 13, 14, 15):
        start_node(node)
    for _ in range(15):
        statuses = fetch_all(NODES[:12])
        report("damaged stores", set(statuses) <= {200, 503}, (statuses, "minimum copies", count_minimum_copies()))
        time.sleep(10)
    wait_until_ready(NODES)
    report("12 copies again", wait_until(lambda: count_minimum_copies() >= 12, 120), count_minimum_copies())


def step_fsync():
    """Restarts all nodes under strace, and counts the stores that had fsynced a new chunk when its 201 arrived."""
    stop_nodes(NODES)
    for node in NODES:
        start_node(node, prefix=["strace", "-f", "--seccomp-bpf", "-ttt", "-T", "-y", "-s", "0", "-qq", "-e", "signal=none", "-z",
                                 "-e", "trace=pwrite64,fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=" + str(20_000 * (node % 10)),
                                 "-o", f"n{node}.strace"])
    wait_until_ready(NODES)
    time.sleep(20)
    acknowledgements = []
    for index in range(50):
        if insert_chunk(index % 4) == 201:
            acknowledgements.append((state["keys"][-1], time.time()))
    time.sleep(3)
    durable_times = {}
    for node in NODES:
        data, written_keys = Path(f"n{node}/chunks/chunks-v1.dat").read_bytes(), []
        for line in Path(f"n{node}.strace").read_text().splitlines():
            if match := re.search(r"pwrite64\(\d+<.*chunks-v1.dat>, .*, (\d+), (\d+)\)", line):
                size, start = map(int, match.groups())
                written_keys += [hashlib.sha256(data[i + 68:i + SLOT_BYTES]).hexdigest() for i in range(start, start + size, SLOT_BYTES)]
            elif match := re.search(r"(\d+\.\d+) f(?:data)?sync\(\d+<.*chunks-v1.dat>\).*<([\d.]+)>", line):
                for key in written_keys:
                    durable_times.setdefault(key, {}).setdefault(node, float(match[1]) + float(match[2]))
                written_keys = []
    counts = count_values(sum(end <= time_s for end in durable_times.get(key, {}).values()) for key, time_s in acknowledgements)
    report("fsynced copies at the 201", counts and min(counts) >= 12, counts)
    stop_nodes(NODES)
    for node in NODES:
        start_node(node)
    wait_until_ready(NODES)


def step_heaps():
    """Only heaps of other colors than the reader's may contain a key that she requested."""
    start_node(21, "--invite", state["invites"][20], "--listen", f"127.0.0.1:{FIRST_PORT + 21}")
    wait_until_ready([21])
    colors = {node: json.loads(Path(f"n{node}/state.json").read_text())["color"] for node in [*NODES, 21]}
    keys = [os.urandom(32) for _ in range(40)]
    state["absent"] += [key.hex() for key in keys]
    print(count_values(pool.map(lambda key: fetch_chunk(21, key.hex()), keys)))

    def count_keys(node):
        dump = Path(f"n{node}.hprof").resolve()
        subprocess.run([os.environ["JAVA_HOME"] + "/bin/jcmd", str(state["pids"][str(node)]), "GC.heap_dump", "-all", dump], capture_output=True)
        data = dump.read_bytes()
        dump.unlink()
        return sum(key[:8] in data for key in keys)

    counts = dict(zip(NODES, pool.map(count_keys, NODES)))
    same, other = ([counts[node] for node in NODES if (colors[node] == colors[21]) == is_same] for is_same in (True, False))
    report("no requested key in the reader's color", not any(same) and any(other), (same, other))
    stop_nodes([21], signal.SIGTERM)


def step_minority():
    stop_nodes(NODES[8:])
    for _ in range(4):
        statuses, inserts = fetch_all(NODES[:8]) if _ == 0 else count_values(pool.map(lambda key: fetch_chunk(3, key), state["keys"][:16])), count_values(pool.map(insert_chunk, range(4)))
        report("8 of 20 nodes", set(statuses) <= {200, 503} and set(inserts) == {503}, (statuses, inserts))
    expect_exit("put in a minority", 75, "put", "secretfile-stripe", "--data-dir", "n0")
    expect_exit("absent link in a minority", 75, "get", create_absent_link(), "--data-dir", "n1")
    for node in NODES[8:]:
        start_node(node)
    wait_until_ready(NODES)
    statuses = fetch_all(NODES)
    report("after their return", set(statuses) == {200}, statuses)


def step_full():
    """Lowers every quota below the stored size."""
    stop_nodes(NODES)
    for node in NODES:
        start_node(node, "--storage", "8MB")
    wait_until_ready(NODES)
    for _ in range(6):
        statuses, inserts = fetch_all(NODES), count_values(pool.map(insert_chunk, range(4)))
        report("full network", set(statuses) <= {200, 503} and set(inserts) == {503}, (statuses, inserts))
        time.sleep(15)
    indexes = [{row[0].hex() for row in sqlite3.connect(f"file:n{node}/chunks/index-v1.sqlite?mode=ro", uri=True).execute("SELECT key FROM chunks")} for node in NODES]
    counts = count_values(sum(key in index for index in indexes) for key in state["keys"])
    report("indexed copies", min(counts) >= 12, counts)
    check_links("full")


def step_traces():
    keys = [bytes.fromhex(key) for key in state["keys"] + state["absent"]]
    secrets = [b"secretfile", b"secretcollection", b"secretmissing", b"PLAINTEXTMARKER", "книги".encode()]
    secrets += [get_link_id(name)[:12].encode() for name in state["links"]]
    key_fragments = [text[:12] for key in keys for text in (key.hex().encode(), base64.b64encode(key))]
    texts = {str(path): path.read_bytes() for path in Path().glob("n*.log")}
    texts |= {f"{node}{path}": send(node, "GET", path).body for node in NODES for path in ("/metrics", "/v1/status")}
    findings = [name for name, text in texts.items() if any(s in text for s in secrets + key_fragments + [t.strip().encode() for t in state["tokens"]])]
    report("logs, metrics and status", not findings, (len(texts), findings))
    paths = [path for root in [*Path().glob("n[0-9]*/"), Path("authority"), Path("foreign"), Path("state/zircon-uploads")] for path in [root, *root.rglob("*")] if path.exists()]
    secrets += [bytes.fromhex(key) for key in state["absent"][:5]]
    findings = [str(path) for path in paths if path.is_file() and any(map(path.read_bytes().__contains__, secrets))]
    report("data directories", not findings, (len(paths), findings))
    findings = [(str(path), oct(stat.S_IMODE(path.stat().st_mode))) for path in paths if path.stat().st_mode & 0o077]
    report("owner-only modes", not findings, findings)


def step_stop():
    stop_nodes(list(state["pids"]))


try:
    for step in sys.argv[4:]:
        globals()["step_" + step]()
finally:
    STATE_FILE.write_text(json.dumps(state))

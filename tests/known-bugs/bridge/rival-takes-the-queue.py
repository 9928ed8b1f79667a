#!/usr/bin/env python3
"""Two bridges with the default client ID feed different clusters. What comes while one is down never reaches its cluster."""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT = int(os.environ.get("PORT", "26000"))
BROKER = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin")
if not BROKER:
    print("mosquitto is not installed")
    sys.exit(2)
FOLDER = tempfile.TemporaryDirectory()


def spawn(*words):
    child = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(child.kill)
    time.sleep(2)
    return child


def node(port):
    """A stand-in that takes everything. Gives the bodies that it has saved."""
    saved = []

    class Node(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            count = body.count(b"truck")
            saved.append(body)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"saved": count, "refused": []}).encode())

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", port), Node)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return saved


def bridge(port):
    broker, url = f"mqtt://127.0.0.1:{PORT}", f"http://127.0.0.1:{port}"
    return spawn(os.environ["CONVOY"], "bridge", "--broker", broker, "--url", url, "--topic", "b")


def publish(topic, vehicle):
    fix = {"vehicle": vehicle, "time": int(time.time()), "lat": 52, "lon": 13}
    words = ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(PORT), "-q", "1"]
    lines = json.dumps(fix) + "\n"
    subprocess.run([*words, "-t", topic, "-l"], input=lines, text=True, check=True)


with open(f"{FOLDER.name}/conf", "w") as conf:
    conf.write(f"listener {PORT} 127.0.0.1\nallow_anonymous true\n")
    conf.write("max_queued_messages 1000000\n")
spawn(BROKER, "-c", conf.name)

saved = [node(PORT + step) for step in (1, 2)]
first, _ = [bridge(PORT + step) for step in (1, 2)]
first.kill()
publish("b", "truck")
time.sleep(6)
bridge(PORT + 1)
time.sleep(8)
served = sum(map(bool, saved))
print(f"clusters served: {served} of 2")
sys.exit(int(served < 2))

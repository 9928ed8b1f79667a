"""What real trackers send and the generator does not, for `scripts/check-upgrade`.

dirty_traffic.py send URLS      sends until it is killed, and prints each position that is confirmed
dirty_traffic.py check FILE     fails unless the CSV export on standard input has each of those just once
"""

import collections
import itertools
import json
import random
import sys
import time
import urllib.request

FLEET = 60


def ask(url, body=None):
    request = urllib.request.Request(url, body and body.encode(), {"Content-Type": "text/csv"})
    with urllib.request.urlopen(request, timeout=3) as answer:
        return json.load(answer)


def rows_of(turn, now_ms, first_ms, dice):
    """Each vehicle's number and a time. A third of them fall silent for good, and a third now and then."""
    for number in range(FLEET):
        if [turn < 10, (now_ms // 60_000 + number) % 2, True][number % 3]:
            yield number, now_ms
        if turn == 0:
            yield number, now_ms - 200_000
        elif number % 2 and dice.random() < 0.5:
            # A backlog comes oldest first, long after a later fix.
            yield number, first_ms - 9_000_000 + 1_000 * turn
        elif number % 2 == 0 and dice.random() < 0.1:
            yield number, now_ms - dice.randrange(200_000, 9_000_000)


def send(urls):
    charter, dice, sent = ask(urls[0] + "/v1/status")["charter"], random.Random(1), []
    origin_ms, first_ms = charter["clock_origin_ms"], None
    for turn in itertools.count():
        now_ms = int(origin_ms + (time.time() * 1000 - origin_ms) * charter["clock_speed"])
        first_ms = first_ms or now_ms
        rows = list(rows_of(turn, now_ms, first_ms, dice)) + dice.sample(sent, min(len(sent), 10))
        sent += rows
        body = "vehicle,time,lat,lon\n" + "".join(f"dirty-{it},{at_ms},-{it + 1},-20\n" for it, at_ms in rows)
        try:
            refused = {it["index"]: it for it in ask(dice.choice(urls) + "/v1/positions?per_row=true", body)["refused"]}
        except OSError:
            refused = dict.fromkeys(range(len(rows)), {})
        for index, (number, at_ms) in enumerate(rows):
            if index not in refused or refused[index].get("kept"):
                print(f"dirty-{number},{at_ms}", flush=True)
        time.sleep(0.5)


def check(path):
    stored = collections.Counter()
    for vehicle, at, *_ in (row.split(",") for row in sys.stdin if row.startswith("dirty-")):
        stored[f"{vehicle},{round(float(at) * 1000)}"] += 1
    confirmed = set(open(path).read().split())
    wrong = sorted((row, stored[row]) for row in confirmed if stored[row] != 1)
    if wrong or len(confirmed) < 10 * FLEET:
        sys.exit(f"of {len(confirmed)} confirmed positions, {len(wrong)} are not stored just once: {wrong[:5]}")


if sys.argv[1] == "send":
    send(sys.argv[2].split(","))
else:
    check(sys.argv[2])

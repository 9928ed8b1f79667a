"""Positions, in the forms in which they are sent and exported."""

import csv
import io
import json
import struct
import sys
from collections.abc import Iterable
from typing import NamedTuple

COLUMNS = ("vehicle", "time", "lat", "lon", "speed", "heading", "alarm")
CONTENT_TYPES = {
    "csv": "text/csv",
    "json-lines": "application/x-ndjson",
    "json-array": "application/json",
    "binary": "application/vnd.convoy.fixes",
}


class Row(NamedTuple):
    vehicle: str
    time: int  # ms
    lat: int  # 1e-7 degrees
    lon: int
    speed: int | None = None  # cm/s
    heading: int | None = None  # 0.01 degrees
    sos: bool = False


# A row, and when it was received.
Stored = tuple[Row, int]


def cells(row: Row) -> tuple[object, ...]:
    speed, heading = (
        None if it is None else it / 100 for it in (row.speed, row.heading)
    )
    return (
        row.vehicle,
        row.time,
        row.lat / 1e7,
        row.lon / 1e7,
        speed,
        heading,
        "sos" if row.sos else None,
    )


def as_csv(header: tuple[str, ...], lines: Iterable[tuple[object, ...]]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(header)
    writer.writerows(lines)
    return text.getvalue().encode()


def packed(row: Row) -> bytes:
    name = row.vehicle.encode()
    flags = (row.speed is not None) + 2 * (row.heading is not None) + 4 * row.sos
    data = bytes([len(name)]) + name + row.time.to_bytes(6, "little")
    data += struct.pack("<Bii", flags, row.lat, row.lon)
    data += b"".join(
        struct.pack("<H", it) for it in (row.speed, row.heading) if it is not None
    )
    return data + (struct.pack("<Q", 2) if row.sos else b"")


def encode(rows: list[Row], form: str) -> bytes:
    if form == "binary":
        return b"CVFX\1" + struct.pack("<I", len(rows)) + b"".join(map(packed, rows))
    if form == "csv":
        return as_csv(COLUMNS, map(cells, rows))
    objects = [dict(zip(COLUMNS, cells(it), strict=True)) for it in rows]
    return (
        json.dumps(objects)
        if form == "json-array"
        else "\n".join(map(json.dumps, objects))
    ).encode()


def parse(text: bytes) -> list[Stored]:
    """Reads the CSV of an export, or of `convoy sim`."""
    stored = []
    for it in csv.DictReader(io.StringIO(text.decode())):
        row = Row(
            sys.intern(it["vehicle"]),
            round(float(it["time"]) * 1000),
            round(float(it["lat"]) * 1e7),
            round(float(it["lon"]) * 1e7),
            round(float(it["speed"]) * 100) if it.get("speed") else None,
            round(float(it["heading"]) * 100) if it.get("heading") else None,
            bool(it.get("alarm")),
        )
        stored.append((row, round(float(it["received"]) * 1000)))
    return stored

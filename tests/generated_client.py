#!/usr/bin/env python3
"""Uses a client that openapi-python-client has generated. `scripts/check-api` runs it.

generated_client.py URL GENERATORS_LOG
"""

import importlib
import pkgutil
import sys
from pathlib import Path

import convoy_client
from convoy_client import models
from convoy_client.api.cluster import order
from convoy_client.api.zones import delete_zone, put_zone, zones

url, log = sys.argv[1], Path(sys.argv[2]).read_text()
assert "Unable to process" not in log, log
for module in pkgutil.walk_packages(convoy_client.__path__, "convoy_client."):
    importlib.import_module(module.name)

client = convoy_client.Client(url, raise_on_unexpected_status=True)
ring = [[9.0, 51.0], [9.1, 51.0], [9.1, 51.1], [9.0, 51.0]]
polygon = {"type": "Polygon", "coordinates": [ring]}
feature = {"type": "Feature", "geometry": polygon}
for body in [
    models.GeoJsonType0.from_dict(polygon),
    models.GeoJsonType2.from_dict(feature),
]:
    assert (
        put_zone.sync_detailed("generated", client=client, body=body).status_code < 300
    )
    listed = {
        it.properties.name: it.geometry.to_dict()
        for it in zones.sync(client=client).features
    }
    assert listed["generated"] == polygon, listed
    assert delete_zone.sync_detailed("generated", client=client).status_code < 300

retain = {"retain": {"seconds": 0}}
assert (
    order.sync(client=client, body=models.OrderType4.from_dict(retain)).to_dict()
    == retain
)

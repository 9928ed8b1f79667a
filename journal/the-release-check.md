# What was checked for 0.7.0, beside its speed

## A loaded upgrade

`scripts/check-upgrade` now carries an open SOS through the stop. CI runs it with 2,000 vehicles. It ran once with 100,000, from `7fad8ab7` to `576efce3`:

    AT_ONCE=1 NODE_FLAGS='--clock-speed 2 --duration-ms 30000 --cores 2 --memory 1GiB' \
        SIM_FLAGS='--vehicles 100000 --duration-s 100' scripts/check-upgrade OLD NEW

The cluster was whole within about a second. 2,490 groups kept their IDs, the webhook got all 292 convoys, and the export had as many fixes as were acknowledged: 3,653,704.
The SOS stayed in New, and a second press paged under its ID. `verify` passed on the 16 slices that the new rules alone had judged. They had no route events.

## Advisories

`cargo deny` 0.19.0, with RustSec as of 2027-01-01, named three vulnerabilities and three unmaintained crates. `deny.toml` accepts each, with its reason.
Two are in `quick-xml`, where a crafted answer of the object store could take a node's time or memory. Whether `object_store` 0.14 mends them was not tried.
It is two major versions on, and takeovers rest on its behaviour, so we did not change it on the day of a release.

## The manual

The aim was 30,000 words, with a reference that is generated from the code. **Both are missed:** `docs/` has about 55,000.

| option | why it lost |
|---|---|
| Cut the pages by half | They are already terse, so that would drop rules and limits that hold. They are long because the rules have many cases. |
| Move the internals beside their crates | That lowers the count by up to 14,000, and spares no reader anything. |
| Generate pages from `--help` and OpenAPI | The help alone has 8,000 words, and neither has the scopes or the links of today's tables. So it would add to them. |

`tests/manual.py` now fails if the manual names a command, flag, path or link that does not exist, or leaves out one of a node's options. It caught each of five planted faults, and found no real one.

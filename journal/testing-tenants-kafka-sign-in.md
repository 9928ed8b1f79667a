# Testing tenants, Kafka and sign-in from the manual

A tester that had not read the source did each job on a build of 2fcd4450. Nodes with TLS, broker, senders and receivers all shared two cores of a busy machine. Each figure is of one run.

## Tenants

Two tenants with the same vehicle IDs, and a third whose name is a prefix of one of theirs, had marked IDs, tags, plans and notes. So had the service's dispatchers.
The vehicles made a mixed convoy, a merge and a split, a guest in another's convoy, standing groups, a tail, alarms and silences.

- **No foreign mark was found** in 417 reads as each tenant, over every `GET` of the OpenAPI document, errors included. Nor was one in the whole feeds, webhooks, 30 console pages, the map or a tenant's Kafka topic.
- Writes under the other's vehicle and plan names, or with its `Idempotency-Key`, left the other's tags, plans and positions alone. Every other writing route gave 403.
- The quotas of plans, tags, watched vehicles, bodies and feed readers held at their stated figures.
- A tenant can tell where a risk zone is by driving into it, and learns when a group that it joins began. The manual now says so.

5,000 tenants each had a webhook, 500 of which never answered, and formed 2,500 mixed convoys in one slice:

| seconds from the close | feed | webhooks, median | slowest |
|---|---|---|---|
| no flood | 0.14 | 1.7 | 2.6 |
| one tenant floods, and 40 million of its fixes are saved in 90 s | 3.4 | 10.4 | 15.5 |

So **a flood does delay the others** where nodes share cores, as in F221. It was not tried on separate cores. The others' positions, sent with one token, were never refused, and all 4,500 live endpoints got their alert.
With 24 at once, about 70 of the 5,000 `PUT`s got a 503. The first run did not repeat those, and reached 4,433 endpoints.

## Sign-in

The provider was `oidc-provider` 9.17, and the browser Chromium. The first sign-in failed: by default that provider gives the claims only through UserInfo. The manual now has that step.

Then these worked: roles and tenants from claims, the person's name in the log, a program's JWT, expiry, key rotation, and revocation, which ended a stream in 2 s. Sessions outlasted the provider's death and a node's restart.
Other audiences and issuers, a bad signature and eight malformed tenant claims were refused. A null tenant claim counts as none.

- **A JWT whose `nbf` was a day ahead was accepted** by that build.
- A node that restarts while the provider is down answers JWTs with 503. Sessions outlast `DELETE /v1/sign-in`. The manual now says both.
- The console calls an expired session revoked.

## Kafka

The broker was tansu 0.6.0 on SQLite, at 1,300 positions a second for 17 minutes. A bridge, a node, the broker and one of two bridges were killed. Then no bridge ran for ten minutes, and the next was killed after 25 s.

- **All 1,356,347 positions were in the export.** Only those of the long stop were late, and `convoy verify` passed.
- The alerts topic had all 45 events of the feed, in order.
- Every bad record had a dead letter, except null values and 79 conflicting positions; late conflicts are both kept. The manual now says so.
- A dead bridge's partitions waited 37 s, until another bridge joined. A librdkafka consumer did not get its dead peer's partitions from tansu either, so this shows nothing about takeover.
- SCRAM, and TLS with a client certificate through a relay, worked. A wrong password or authority was refused clearly.
- One bridge moved 2 million fixes, 1,000 to a record, into one node at a steady 246,000 a second, on a tenth of a core. What set that pace was not found.

## Not tried

Apache Kafka, several brokers, SASL PLAIN, a commercial provider or one on HTTPS, tenants' route and pace alerts, a tenant's own WebSocket client, and the quotas of exports and searches.

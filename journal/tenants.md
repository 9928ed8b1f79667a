# Tenants, tokens and sign-in

**Problem.** Any `read` token exported every haulier's trucks, two senders' `truck-1` made one track, and a new dispatcher needed a file on each node.

## The fence

A tenant is a prefix of the stored ID. We chose the visible `acme::` over a byte that no client may send, so that dispatchers see whose truck it is and the service's own bridge can send for a tenant.
The price is that an old ID of that form becomes that tenant's.

The plan was one wrapper of `Service` that filters every read. But the feed, the board and the rules are cached above `Service` for all callers, so a wrapper would need a cache for each tenant, or leak through the shared one.
The door is instead the proof of scope that every handler already takes. It refuses tenants unless the handler's type says `OrTenant`. A test lists the open routes, and searches all answers for another's marks.

| leak | answer |
|---|---|
| a group's ID, `from` and heir hold a member's ID | an HMAC for each tenant. A plain hash would confirm a guessed number plate |
| changes and ends list no members | the roster is carried along with the feed |
| `index` counts the whole fleet's events | each tenant's feed has its own |
| reasons name watched vehicles and zones, and a priority betrays a stranger's tags | triage's events pass a list of keys |
| the answer to a save of tags counted everybody's | it counts the tenant's |
| an idempotency key was shared by all callers | it belongs to the token |

## Thousands of webhooks

One of the service's own endpoints judges every event of the fleet, and saves a record for each slice. For 5,000 that is 5,000 passes over each slice, and 500 commits a second.
A tenant's endpoint is only a cursor in its feed, which is dealt out once for all. One record holds the slice that most have reached, and lists the rest.

`scripts/bench-tenants.py --seconds 55` has 5,000 tenants, each with a convoy that forms and breaks up, on three nodes and a receiver in Python, over plain HTTP. They shared eight busy cores.
Each figure is one run's slowest wait from a close, in seconds:

| webhooks | that never answer | the service's feed | a message to a living endpoint |
|---|---|---|---|
| none | | 0.04, 0.04 | |
| 5,000 | 100 | 0.06, 0.09, 0.15 | 1.0, 1.0, 1.4 |
| 5,000 | 2,500 | 0.05, 0.06, 0.07 | 5.9, 10.8, 6.2 |
| 5,000, and first tries give way | 2,500 | 0.19, 0.12, 0.10 | 1.7, 1.1, 1.6 |

In the third row, the dead held all 1,024 connections for 15 s each. A first try now gives way after 2 s if none is free. The rows were not timed alternately, and the last had other tests beside it.
Second tries have a queue of their own, so that a hiccup does not wait behind the dead; that was not measured.

## Incidents and the console

| option | against it |
|---|---|
| strike strangers from each answer | `?vehicle=`, `?tag=`, the counts and the order would still tell of them, and each new field would leak by default |
| a board for each tenant, over a filtered `Service` | each would read the whole fleet's last hour |
| **a small board for each request, built from the shared one** | one index by tenant after each change of the shared board |

Only the last was built. Its incidents hold only what the tenant may know, so the list, the search, the map and the exports run on it unchanged.
A group goes on after a tenant's last truck has left it, and its live place would then track strangers. So an incident remembers how each tenant last saw it.
Tenants cannot acknowledge: that would take a mixed convoy off the service's own list. Their plans name no tags, which would reach other fleets' vehicles.

## Quotas

One table at the door bounds each tenant's requests in flight, and those of all tenants to three quarters of the node's places. It uses the same `Places` as the rest, so a stuck reader is evicted.
A tenant may have a fiftieth of the cluster's tags and plans.

## An independent test

A model that had not yet read the code set up two tenants in one convoy from the manual, and found no leak in any GET route, feed or webhook. A revoked token's event stream and WebSocket ended.
The manual did not say that `send --now` fails for a tenant. It did not try sign-in or expiry, which only the project's own tests cover. Reading the code then found two faults:

- The list of keys that a tenant may see lacked `reason`, so an SOS looked like a long stop.
- A node whose last read of the tokens had failed did not wait for the next one, however long ago that was. It so took a revoked token once more.

## Tokens

The first version read the whole table for each new token, on every node. Making 5,000 had not ended after about 100 s. A node now reads one record when it sees a new token, and the table only after a revocation.

## Sign-in

The console could have shown the provider's token with each request. Those last minutes, so an outage of the provider would sign the room out. A sign-in therefore makes one of the cluster's tokens.
The browser keeps the state, nonce and PKCE verifier, so any node can finish. The `openidconnect` crate does the protocol, and the browser test runs against `oidc-provider`. No other provider has been tried.
Tenants have a map of roles of their own, so that a missing tenant claim grants nothing instead of everything.

**Next.** Quotas are fixed. A tenant's map and whole export each scan the whole fleet, and many open consoles have not been timed.
Tenants have no zones, actions or early warnings in the console. One that sends made-up trucks can learn where strangers stand, though not who they are.

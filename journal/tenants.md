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

In one run on one node, 5,000 convoys of two tenants each began in the same slice, and 100 of the 5,000 endpoints never answered. The other 4,900 got all their 19,600 messages.
An endpoint's first came 2.7 s after the close at the median, and 4.4 s at worst. The node shared four busy cores with a receiver in Python. We did not time the service's own feed meanwhile.

## Tokens

The first version read the whole table for each new token, on every node. Making 5,000 had not ended after about 100 s. A node now reads one record when it sees a new token, and the table only after a revocation.

## Sign-in

The console could have shown the provider's token with each request. Those last minutes, so an outage of the provider would sign the room out. A sign-in therefore makes one of the cluster's tokens.
The browser keeps the state, nonce and PKCE verifier, so any node can finish. The `openidconnect` crate does the protocol, and the browser test runs against `oidc-provider`. No other provider has been tried.
Tenants have a map of roles of their own, so that a missing tenant claim grants nothing instead of everything.

**Not built.** A console, incidents, groups and guards for tenants. Quotas: tenants share the places for exports and readers, and the limits on tags.

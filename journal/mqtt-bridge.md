# Several bridges, and what a session remembers

## A dead bridge in a shared subscription

Mosquitto deals a shared subscription's messages in turn to every session in it, connected or not
(`subs__shared_process` in `src/subs.c`, 2.0.11). With one of two bridges dead, half the fixes waited in
its session until they were late.

| option | why not |
|---|---|
| a session that ends with the connection | the messages that a bridge holds when it dies are lost, and all of them while no bridge runs |
| survivors take over a dead bridge's session | they need to know of each other, and the right to publish wills |
| refuse `$share/` | the command that 0.3.0 advised would stop working |
| **each bridge takes every message** | chosen |

Only the last was built. A fix that is sent twice is stored once, so no agreement is needed. The price is
that the cluster is sent each fix once for each bridge. `--share` keeps the split, for brokers that deal
only to connected clients.

## Old filters

A session keeps its filters, MQTT cannot list them, and a clean start would drop the waiting messages. A
client ID made from the filters would leave those messages behind at each change, in silence. So the
bridge refuses and records a message that no `--topic` covers, and `--unsubscribe` removes the filter.

## The default client ID

An ID made from the host's name would lose the session whenever a container is replaced, so the default
stays. Mosquitto 2.0.11 closes the older connection with no reason code, which looks like a network
fault. The bridge therefore only asks about a rival when a connection ends within 10 s, and carries on.

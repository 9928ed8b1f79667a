# Wrong answers at the edges: tokens, generated clients and times

These faults of 0.6.1 have one cause. Each place judged a value alone, or by a rule that was stricter than its purpose, though the input held enough for the right answer.

## Claims that convoy does not use

**The problem.** `openidconnect` gives each of about twenty standard claims a type. A token with `updated_at` or `email_verified` as text got 401, though convoy reads neither.

| option | verdict |
|---|---|
| The library's features `accept-rfc3339-timestamps` and `accept-string-booleans` | They mend those two claims. A `locale` that is an object, or an `amr` that is text, would still refuse the token. |
| Another library for JWTs | It would change which keys and algorithms work, and how a key is picked. |
| **Show the library only the six claims that it checks, and verify the signature over the token as it came** | Kept. The library still checks the header, issuer, audience, expiry and nonce, picks the key, and does the cryptography. convoy adds only the test of the algorithm. |

The library's own signature check had to be turned off for that, so a test sends changed, unsigned and HMAC tokens. It passes on the old code too, as it must.
The exchange of a code goes through `oauth2` directly, since the library's token response parses the ID token with the same strict types.

A token of an unknown key got 401 if the keys could not be fetched, because a failed fetch gave back the old keys. It now gets 503. Within 5 s of a fetch that succeeded, it still gets 401.

## Generated clients

The OpenAPI file lacked `alarm`, so a generated client dropped an SOS in silence. It also lacked all of triage's events. The feed's bytes are written by hand for speed, so no type ties them to the file.
Now every page of alerts that any HTTP test reads is checked against the file, and a field that the file lacks fails the test. Seven tests failed so before the fix.

The first form of that check fetched the file from the test's own node, once for all tests. One test's node was stalled on purpose, and eighteen others waited five minutes for it. The file now comes from a node of its own.

`Accept` is read by `headers-accept`. That matches parameters too, so `text/event-stream; charset=utf-8` was given a page, until the stream was offered in the form in which it was asked for.
An independent tester (a model) found the same for a page: `application/json; charset=utf-8` lost to a stream of lower weight. Both are now offered so.

That tester also found that `openapi-python-client` refused the whole file, for the `"items": false` of two tuples. They now have `minItems` and `maxItems`.
Its client then sends an SOS and reads it back, but [lacks two calls](bugs/N612-generated-client-lacks-zones.md).

## Times

| fault | what tells the truth | cost |
|---|---|---|
| Local times were refused for two hours when the clocks went back | `received`, or the arrival. The first hour counts until the second has come, and the second for two minutes | A row of the first hour that is delayed by 58 to 62 minutes is dated an hour late. Taking the nearer hour would have misdated every backlog of over 30 minutes |
| [N150](bugs/N150-exact-float-times-are-refused.md): 1 in 1,000 exact floats was refused | Another time with eight digits or more, in a file's first block or in the same body. Now 1,000 of 1,000 are read | A body with such a refusal is parsed twice. A lone short time is still refused, since it has the text of a rounded one |
| [W19](bugs/W19-small-faults-of-readers-and-seeds.md): `123519`, and a bad row between stray quotes | Nothing: each has the very text of a good file | Both get a note in the summary |
| A coarse grid, a clock on GPS time, and restamped copies each hid 10 of 10 convoys, with no word | The vehicle's own track | `scan` names each in 10 of 10. Status does not yet |

An independent tester (a model) found that the first form of N150's fix took its evidence from any column. Beside an exact `received`, 5,400 times that `%g` had rounded to
10,000 s were all read, where 0.6.1 refused them. A rounded column refuses every row, so the evidence now counts only if some row can be read without it.
Rows of a rounding writer and of an exact one in the same column still cannot be told apart.

## A machine that has slept

[N457](bugs/N457-woken-node-goes-by-its-old-time.md): the coordinator's word for the time was carried on the monotonic clock, which stands during a sleep. It is now kept as the time of the boot, and the boot clock is added.
That alone would not do: a coordinator that has slept would tell the old time again, from its old readings of its peers. So a reading's age goes by the boot clock too.
The lease on the copy of the tokens compares both clocks, and reads the tokens anew after a sleep. No clock shows the pause of a VM, which stays a limit.

## One start for an export

[N462](bugs/N462-late-export-has-a-fix-twice.md): the timely and the late stream each ask the coordinator what is retained, and one that got no answer began earlier than the other.
A node now remembers the latest start that it has heard, and a stream that gets no answer begins there. Passing one start to both streams would have changed four methods of the service for the same effect.

## A seed that is sent twice

The third part of W19. The control log remembers the digests of 4,096 requests. A longer seed that is sent again pushes out each digest just before it is needed, and so do 4,096 destinations.

| option | verdict |
|---|---|
| Keep more digests in the log's state | Copies that replay 0.6.1's entries from different checkpoints would keep different lists, and diverge. |
| One digest for a file, sent by `convoy seed` | It helps no other program, and no pipe. |
| **Keep the digests of past trips in 4,096 records, 256 in each** | Kept. That is about a million requests in at most 8 MiB, or two months of seeding at the full pace. The log's own 4,096 still cover a crash between the two writes. |

## A side effect

The MQTT bridge marks its spool's files with a digest of the printed form of its options. Two new fields of those, which are no flags, changed every digest. An upgraded bridge with another client ID would then have left the files unsent.
That was found by reading. The digest now leaves those fields out, and a test pins the value for the default flags.

# C31: small faults of the console

State: fixed. The open part below went when [triage came to run from the start](../console-says-what-is-true.md).

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

| how it showed | cause and fix |
|---|---|
| An incident's exports lacked its priority, reasons, speed, heading and times. | They were never written. GeoJSON has them as properties, and CSV as `fact` rows. |
| A vehicle's CSV was out of order after a backlog. | An export has its late rows last. The page sorts them. |
| A kept backlog showed as "Refused". | It says "Late, but kept". |
| An expired token was called revoked. | The page cannot tell which, so it names both. |
| A haulier was told to get a token that could not act either. | Pages of incidents tell it that only the control room acts. |
| A reload lost a half-made plan, and a mute's length. | Both are drafts now. Edits of a saved plan are not, since they would come back over a colleague's. |
| Edit dropped a half-drawn zone. | It asks first. |
| Corners in a line were saved as a zone. | The page refuses them. The API still takes them, as 0.6.0's did. |
| A mistyped year gave a parser's error, and a reversed range no hint. | The fields refuse both. |
| A plan's errors used the API's names. | The form checks its span, as it did its other limits. |
| The log cut an import's names after five, and omitted what a zone's deletion ended. | It names as many as an entry holds, and says that the zone was muted or one of risk. |
| A mute's end, and an alarm's time among the reasons, were in raw UTC. | The page shows them like other times. |
| A webhook's row stayed green after a failed Test. | The tab remembers the failure until the URL changes or a message gets through. |
| Some Unmute clicks did nothing. | The row was replaced between press and release, when its time changed. It is renewed in place. |
| A hung node showed as up for 10 to 12 s. | The page waited 10 s for a status that a node gives within 2 s. It waits 4 s. |
| Three quick clicks on Earlier moved one step. | Repeats were dropped, and counted from the window that was shown. They count from the one that is awaited. |
| On a phone, a contact's Replay changed a map that was off the screen. | It scrolls there. |

**Not bugs.**

- "Convoy of 5" can say that one "and 5 more have gone silent". Those who have just dropped out of the group count, since going silent
  is how they left it (`Case::witnesses`).
- The log has saves that changed nothing. Such a save can make a tenant's plan or watch the service's.

A long plan name was already cut short by the time of these fixes.

**Open.** Alerts that ended before triage was first wanted have no speed, heading or priority. Triage starts with the first console,
tag, plan or webhook, and goes back only three minutes. No fix has been tried: running it always would cost clusters that use only the feed.

**Test.** `dispatch/browser/forms.test.js`, whose "open C31" is the expected failure. Its other tests were seen to fail, but for the
check of the CSV's order. The wordings for tokens, hauliers and reasons are checked in `access.test.js`, `tenant.test.js` and
`evidence.test.js`. Those three were not run before the fix.

**Cost.** None.

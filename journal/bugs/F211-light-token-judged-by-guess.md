# F211: a light token was refused for as long as memory was full

State: fixed

**Found by** an independent tester (a model), who tried to break the fix of [K27](K27-flood-starves-other-senders.md): the script `light-token-judged-by-guess.py`. No release had the fix.

**How it showed.** Beside a flood, 20 trackers that sent chunked bodies had 780 of 800 fixes refused. So had every body of a sender of 300 fixes a second in wordy JSON.

**Cause.** A token was charged with the guess that is made before a body is read: a fix for each 50 bytes, and 1,311 for a body of unknown length. Only reading corrected that, and a refused body is not read.

**Fix** (`service/src/admission/ration.rs`). A request that is read is charged once it is parsed, with the fixes that it has. One that is refused unread is charged with its guess, scaled by how far off that token's other guesses were.
One request a second of each token is read whatever it has offered, so the scale follows a sender that changes its ways. The gateway looks at its memory again after the count, so none of a flood's fixes is saved for having been read.

**Test.** `a_token_is_light_by_the_fixes_that_it_sends_and_not_by_the_guess_at_them` in `service/src/admission/tests.rs`.

**Cost.** A full node reads and parses one body a second for each heavy token, within the budget for clients.

**Limit.** Offers are summed over about 10 s, so a body of over 10,000 fixes is never light, however seldom it comes.

**Not taken.** Charging nothing for what is refused. A flood of small requests would then fade until it was light, and share the ration with the tokens that it is meant for.

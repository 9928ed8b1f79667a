# T3: a copy that is back from a pause may show vehicles as silent

State: partly fixed

**Found by** a review of the code (by a model), as a lead.

**How it showed.** It has not been shown.

**Cause.** A shard's copy answered for tracks whenever it took itself for current, which one that has just been resumed still does.

**Fix.** A copy that has not sealed the latest closed slice of the window must first confirm with a majority that it leads. Otherwise the call goes to another.

**Test.** None. The change is reasoned, and no test fails without it, which is why it does not count as fixed.

**Cost.** A round among the copies, for reads that come between a close and its seal.

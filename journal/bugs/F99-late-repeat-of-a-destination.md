# F99: a late repeat of a declaration undid a later one

State: fixed

**Found by** an independent tester (a model), on the core, with the script `core/late-call-undoes-later-change.py`.

**How it showed.** A call hung on a slow link, was made again through a third node, and was answered. The truck's destination was changed, 4,200 other requests followed, and then the first call arrived and was taken.

**Cause.** A repeat was known only among the digests of the last 4,096 requests.

**Fix** (`node/src/routes/inputs.rs`). A node first asks for the newest digest, and puts it in its request. The log takes the request only while it still remembers that digest, and so all that came after it.
It needs no clock and no new state. It waits for cluster version 2.

**Test.** `a_destination_is_taken_once_however_many_requests_overtake_its_repeat`, in that file.

**Cost.** One more round trip for each request with destinations. One that 4,096 others overtake gets a 503.

**What remains.** Past trips are known by their content alone, so that seeding twice teaches once, and that still holds for only 4,096 requests.

# F463: a `device_id` inside an OsmAnd `location` is ignored

State: not a bug

**Found by** a developer (a model), who read the trackers' formats.

**How it shows.** The position is saved for the `device_id` beside `location`. With none there or in the query, it is refused as `invalid`.

**Why it stays.** The protocol has no such key, and the API of 0.4.0 says that unknown ones are ignored beside a position. To obey it would move a working sender's vehicles to other IDs, and to refuse it would drop their positions. The manual now names the case.

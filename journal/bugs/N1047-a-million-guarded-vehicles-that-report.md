# N1047: plans for a million vehicles that report can pass the coordinator's memory

State: open. Found by reading, while fixing [N1046](N1046-ten-plans-pass-memory.md). It was not run.

**Cause.** The manual limits the watched vehicles and each plan's, but not the guarded ones in all. Each that has been heard takes over 1 KiB on the coordinator, and admission reserves nothing for that.

**What would mend it.** A row is about 50 bytes when it is saved, and the guard copies it in every slice anyway. So keep rows in their stored form. Then bound the guarded vehicles by `memory` where plans and tags are saved, as the tags' size is.

**Test.** `open_n1047_*` in `triage/src/guard/mod.rs`.

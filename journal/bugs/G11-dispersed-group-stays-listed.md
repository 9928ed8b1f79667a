# G11: a dispersed group stays listed for 80 s

State: open. The argument below covers one member that turns off, and not a group that scatters.

**Found by** reading.

**How it showed.** A convoy that scatters ends eight slices later.

**Cause.** It lingers, so that a short break [does not report it twice](G8-short-break-gives-a-new-id.md).

**No fix exists.** Take a convoy whose fifth truck turns off, and one whose fifth tracker is wrong in just that way for a minute. For that minute their fixes are the same. An end within it is right for the first, and gives the second a new ID, since no event is taken back.

**Test.** `open_g11_*`, in `detect/tests/accuracy.rs`.

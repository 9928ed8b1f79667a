# F6: one flaw in a JSON array swallows the later rows

State: fixed

**Found by** an independent tester (a model), on clients: the script `clients/json-array-swallows-rows.py`.

**How it showed.** Three arrays in one file, a stray quote, or a cut just after an inner `]` gave "read 50 rows, refused 1" of 150,
and exit 0.

**Cause.** Elements are told apart by counting brackets outside strings. After a flaw the count never came back to zero, so the
rest of the file was one bad element. Bodies had a check of the whole syntax, and files had none.

**Fix.** A bad element is refused alone only if it cannot hide another: it has one pair of braces at most, or is a valid value other
than an array. Any other ends the reading with an error that gives the element's number. JSON Lines had the same fault in small:
objects that shared a line, as after `cat` of files with no last line end, were one refusal. Each now has its own.

**Test.** `formats/tests/formats/accounting.rs`: two property tests, over flawed values, flawed seams and cuts, and
`a_broken_array_fails_at_its_element_unless_the_flaw_stays_there`.

**Cost.** Such a file now fails where it gave part of a result. `send` has by then sent the blocks before the flaw. A body with
an array of several objects inside its array gets a 400; a long run of the property test found that it had been one refusal.

**What was ruled out.** Looking for the next `},{` to carry on from is a guess: that text also stands in strings and nested arrays.
In JSON Lines, a line whose first object is broken stays one refusal, since nothing in it can be counted.

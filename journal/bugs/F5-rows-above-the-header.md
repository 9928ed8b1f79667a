# F5: CSV rows above the header are neither saved nor refused

State: fixed

**Found by** an independent tester (a model), on clients: the script `clients/rows-above-the-header.py`.

**How it showed.** A batch that had been sorted with its header got `{"saved":0,"refused":[]}`, exit 0 from `send`, and an
acknowledgement from the bridge. Forty rows were gone.

**Cause.** The search for the header passed over up to 50 lines as titles, and nobody looked at them again.

**Fix.** Once the header is known, each line above it is judged: one with two numbers, or with a time and a coordinate in their
columns, is a row. It is refused with its own index and line. It is not read, since a piece of a log may have had another header.

We then went through every place where a reader steps over bytes, and found three more:

- Two stray quotes in one column, such as ditto marks, made one valid record of all the rows between them. If two lines of a
  record look like rows, each line is now refused. Reading them instead would let the text of a note forge positions.
- A stray quote in the header drew rows into a column's name. They now count as rows above the header.
- A file whose line ends were lost was a long header with no rows, and exit 0. Bodies had a check for that; files now share it.

**Test.** `formats/tests/formats/accounting.rs`. Its property tests put the header anywhere and quotes anywhere in a column, and
require of both a body and a file that read plus refused is at least what was sent, unless the whole input fails.

**Cost.** A title with two cells that are bare numbers counts as one refused row.

**What failed.** The first rule took a line for a row only if it was as wide as the header. The property test found a header that a
stray quote had widened, under which no line was.

**What is left.** F115 and F118 corrected the test for a row, and F115 says what it still lets by.
A record of nothing but delimiters is a blank line, as spreadsheets write them, and has no index.

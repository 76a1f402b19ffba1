Status: fixed
Test: go test ./cmd/trestle -run TestATableIsNotTakenForAListOfReferences

# `cancel --refs-from` cancelled `,,salary` as a text, and the row was paid

**Found by** an independent test of the clients. The list was a sheet whose other columns had been cleared.

**Cause.** Only a header, or three cells with an address, counted as a table.

**Fix.** So do a first or last cell that is empty, and a text beside an address or a plain number. Two texts, as in `Smith, Cy`, cannot be told from one reference.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** A reference such as `order,17` needs quotation marks in the list, as a spreadsheet gives it.

**Since then.** The lines that this left alone were still cancelled as texts. [Every line with a separator is now refused](open-7.md).

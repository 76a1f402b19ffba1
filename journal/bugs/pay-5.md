Status: fixed
Test: go test ./internal/tools/payroll -run TestWhichReferencesAreAlike

# `INV-1001` retyped as `INV1001` was paid again

**How it showed.** An independent test of the clients. So was `PO0042` as `PO42`.

**Cause.** Punctuation became a space, and zeros were dropped only at the start of a word.

**Fix.** References are compared without punctuation, and without the zeros in front of any number. Two long numbers are alike only if one is what a spreadsheet makes of the other.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** One recipient's `1-12` and `11-2` are now alike, and the second is refused.

Status: fixed
Test: go test ./cmd/trestle -run TestAnAmountWithoutQuotes

# `daily_cap = 10000000` meant ten dollars

**How it showed.** The changelog described it. It got only a warning, as did `max_unverified`.

**Cause.** TOML gives a whole number straight to the type, which counts millionths.

**Fix.** Plans and monitors refuse such a number, as the gateway does.

**Test.** It fails with the fix undone.

**Cost.** A monitor with such a file does not start until it is corrected.

Status: fixed
Test: go test -C lab ./demo -count 1

# The demo serves the web app outside its range of ports

**Found by** an independent test on the real programs.

**How it showed.** With `--base-port 24000`, the web app was on port 8420, or on any free one.

**Cause.** Its port was a constant.

**Fix.** A network that is given a range has the app on the first port of it, which no member uses. If that is taken, the demo fails.

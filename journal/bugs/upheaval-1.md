Status: fixed
Test: make check-promises STORIES=upheaval

# In `upheaval`, the SDK never says `held`

**Found by** the outside check at 47ddc915. The command and both replicas said `held`, and two planted lies went unnoticed for want of such an answer from the SDK.

**Cause.** The story, and neither the product nor the judge. Only the watchers asked the SDK, twice a second and about a random payment. That run's record was not kept, so the story was played again at 47ddc915, and its record counted:

| Reader | Questions while any answer was `held` (103 s) | `held` | Share |
| --- | --- | --- | --- |
| The two replicas | 4,061 | 55 | 1.4% |
| The command | 730 | 7 | 1.0% |
| The SDK | 233 | 2 | 0.9% |

The SDK was asked twice about a transaction that any reader called held, and said `held` both times. It passes on a replica's stage as it is. With three such questions expected, about one run in 25 has none, and more if the repair is quick.
`theft` never had this, since it asks every reader about the transfers that it knows to be caught.

**Fix.** From the pause until the resume, the story asks all four readers every two seconds about a transaction that one of them has called held. The judge is unchanged, and has more answers to check.

**Runs.** With the fix, one run kept 31 of 31 checks and noticed 20 of 20 lies, with 314 `held` answers where there had been 64. The run that was counted above kept this check, and broke another:
an audit took 3.1 s, while other tests had 7.9 of its 8 cores in use.

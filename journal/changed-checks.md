# Checks that were changed

| Test | Why it changed | The verdict of a second reading |
| --- | --- | --- |
| `TestDivertedEntryIsPausedBeforeItIsFinal` | It sets the old `min_block_time` of 1 s, since the new default convicts by timing first | As strict: the same theft, verdict and limits |
| `TestLossUnderTheDefaultCaps`, and the tests of `count_on_next_slot` | The option was removed | As strict for what is left. The limit of 7,000,000 held only with the option |
| `TestAThiefIsPausedOnStockGeth` | It knows the pause by its new calldata | As strict, and it passes |
| The simulation's check of the monitor's transactions | Its transfer to itself is no pause | Right: that transfer cannot reach the bridge |

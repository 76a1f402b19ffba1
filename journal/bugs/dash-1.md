Status: fixed
Test: go test -C lab ./sim/fillersim -run 'TestItFillsNothingThatAnotherLaneLeavesNoRoomFor|TestItFillsNothingThatASpentCapCanOutlast'

# A sender had its filled deposit expire behind the daily cap

**Found by** an independent tester of 0.4.0.

**How it showed.** A sender deposited the cap's remaining room to itself in lane 0, and then 4,900 fast in lane 1, with a lifetime of just over a day. The filler paid it. The deposit expired behind the cap, and the sender got it back.

**Cause.** The filler compared each lane's queue with its room, though the lanes share the cap. And its `min_lifetime` was 24 hours, while a spent cap takes up to 25 to come back.

**Fix.** It counts the other lanes' deposits too, as far as they have room. The default `min_lifetime` is 25.5 hours.

**Cost.** A fast deposit that is not filled within half an hour is not filled at all.

**What stays.** A sender who spends the whole cap again as it comes back can still have the deposit expire. Only the contracts can end that, which is the open [known-104](known-104.md).

Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestARefusedOrderThatLaterNumbersPassFailsWithItsOwnReason

# A refused order failed as `number_expired`, which hid why it had not been paid

**Found by** the outside check's `surge`. Three acknowledged orders failed so, about 70 s after they were accepted. They were taken for sound ones, and blamed on a kill and a freeze of the replicas, since two of them were as far apart as those faults.

**Cause.** One burn in a thousand in that story goes to a recipient whom the dollar's issuer blocks. Such an order waits as `recipient_refused`, which makes no event, and gives way to its sender's later numbers.
A busy customer sends 1.5 orders a second, so her window passes it after 43 s. The failure then named only the window. The story's 5,400 orders of busy customers should give about four such failures in every run, whatever the faults.

**Evidence.** The original record was not kept. The story was played again on 47ddc915 with a fifth of the load, the same 20 busy customers and the same faults. Two of 54,000 burns failed as `number_expired`, 61 s and 67 s after they were accepted. Both were for the blocked recipient, and no sound order failed.

**Fix.** An order that has given way fails with the reason for which it was refused, as one that runs out of time does. The trace also found a true way to end a sound order: [window-2](window-2.md).

**The judge** called any failure before `valid_before` early. It now excuses one only if a surviving block had by then used a number of the same sender that is 64 or more above it. It still accepts `number_expired` for no order.

**Test.** It fails without the fix. At 120 transfers a second each way, with three times the share of blocked recipients, the story now fails only its demand for 1,500 a second. Its 17 failed orders all name `recipient_refused`.

**Cost.** A refused order still gives way. Otherwise one blocked recipient would stop all of a customer's later orders for up to a day ([queue-4](queue-4.md)).

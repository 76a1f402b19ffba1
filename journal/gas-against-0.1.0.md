# Gas: 0.4.0 against 0.1.0

These are the comparisons that `make -s gas-table` printed for release 0.4.0. "Version 1" is release 0.1.0, measured by the same steps.
It has only text references, takes each signed burn in a transaction of its own, and fits 490 mints or 3,600 releases in a delivery.
A rise of over 3% is in bold. [docs/gas.md](../docs/gas.md) has the current figures and their method.

| Gas for one transfer | Version 1 | Now | Target |
| --- | --- | --- | --- |
| Deposit, in a batch of 500 | 3,358 | 1,023 | 1,100 |
| Mint to a returning holder, in a full delivery | 30,083 | 7,998 | 8,500 |
| Burn signed by its user, in a batch of 500 | 101,824 | 15,160 | 17,000 |
| Release to a partner, in a full delivery | 2,483 | 484 | 520 |

Against a Minter from which their code is cut, fills add 1 or 2 gas to each other mint, and 8 or 9 among 100 separate deposits. The target was 20.

## Where it costs more than version 1

- **A text reference in a batch** takes a storage slot. Use numbers.
- **A small delivery** has a higher fixed cost, because it calls several contracts.
- **A burn of a whole balance** gets no refund of gas, because the token keeps the holder's slot. That saves 17,100 on the holder's next mint.
- **Refunds and debts** take a call or a write more, and so does paying a debt.

## Deposits

| Deposit: sending | Version 1 | Now | Change |
| --- | --- | --- | --- |
| Single, no reference | 64,992 | 66,567 | +2.4% |
| Single, number | 101,001 | 77,521 | -23.2% |
| Single, text | 101,002 | 93,764 | -7.2% |
| Sponsored, text | 109,850 | 109,197 | -0.6% |
| Batch of 20, numbers | 7,347 | 4,971 | -32.3% |
| Batch of 500, numbers | 3,358 | 1,023 | -69.5% |
| Batch of 500, texts | 3,357 | 24,618 | **+633.3%** |

| Deposit: delivery | Version 1 | Now | Change |
| --- | --- | --- | --- |
| Holder, alone | 147,386 | 175,972 | **+19.4%** |
| Holder, 20 | 21,939 | 24,330 | **+10.9%** |
| Holder, 300 | 13,676 | 11,853 | -13.3% |
| New holder, 300 | 30,703 | 28,944 | -5.7% |
| Returning holder, full | 30,083 | 7,998 | -73.4% |
| Refunded, 300 | 28,869 | 31,535 | **+9.2%** |

The change for a whole deposit, by how it is sent (rows) and delivered (columns):

| Deposit: end to end | Holder, alone | Holder, 20 | Holder, 300 | New holder, 300 | Returning holder, full | Refunded, 300 |
| --- | --- | --- | --- | --- | --- | --- |
| Single, no reference | **+14.2%** | **+4.6%** | -0.3% | -0.2% | -21.6% | **+4.5%** |
| Single, number | +2.1% | -17.2% | -22.1% | -19.2% | -34.8% | -16.0% |
| Single, text | **+8.6%** | -3.9% | -7.9% | -6.8% | -22.4% | -3.5% |
| Sponsored, text | **+10.9%** | +1.3% | -2.0% | -1.7% | -16.2% | +1.5% |
| Batch of 20, numbers | **+16.9%** | +0.1% | -20.0% | -10.9% | -65.4% | +0.8% |
| Batch of 500, numbers | **+17.4%** | +0.2% | -24.4% | -12.0% | -73.0% | +1.0% |
| Batch of 500, texts | **+33.1%** | **+93.5%** | **+114.1%** | **+57.3%** | -2.5% | **+74.2%** |

## Burns

| Burn: sending | Version 1 | Now | Change |
| --- | --- | --- | --- |
| Single, no reference | 57,283 | 56,934 | -0.6% |
| Single, number | 93,303 | 67,888 | -27.2% |
| Single, text | 93,304 | 84,131 | -9.8% |
| Sponsored, text | 101,824 | 99,369 | -2.4% |
| Batch of 20, numbers | 6,856 | 4,520 | -34.1% |
| Batch of 500, numbers | 3,252 | 1,024 | -68.5% |
| Batch of 500, texts | 3,251 | 24,600 | **+656.7%** |
| Whole balance, no reference | 52,483 | 56,934 | **+8.5%** |
| Signed, batch of 500 | 101,824 | 15,160 | -85.1% |

| Burn: delivery | Version 1 | Now | Change |
| --- | --- | --- | --- |
| Holder, alone | 133,719 | 187,681 | **+40.4%** |
| Holder, 20 | 20,269 | 25,241 | **+24.5%** |
| Holder, 300 | 12,607 | 12,194 | -3.3% |
| New holder, 300 | 29,633 | 29,294 | -1.1% |
| Partner, full | 2,483 | 484 | -80.5% |
| First debt, 300 | 39,496 | 43,045 | **+9.0%** |
| Later debt, 300 | 22,254 | 24,897 | **+11.9%** |
| First debt and its payment | 138,369 | 203,896 | **+47.4%** |

The change for a whole burn:

| Burn: end to end | Holder, alone | Holder, 20 | Holder, 300 | New holder, 300 | Partner, full | First debt, 300 | Later debt, 300 | First debt and its payment |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Single, no reference | **+28.1%** | **+6.0%** | -1.1% | -0.8% | -3.9% | **+3.3%** | +2.9% | **+33.3%** |
| Single, number | **+12.6%** | -18.0% | -24.4% | -20.9% | -28.6% | -16.5% | -19.7% | **+17.3%** |
| Single, text | **+19.7%** | -3.7% | -9.1% | -7.7% | -11.7% | -4.2% | -5.7% | **+24.3%** |
| Sponsored, text | **+21.9%** | +2.1% | -2.5% | -2.1% | -4.3% | +0.8% | +0.2% | **+26.3%** |
| Batch of 20, numbers | **+36.7%** | **+9.7%** | -14.1% | -7.3% | -46.4% | +2.6% | +1.1% | **+43.5%** |
| Batch of 500, numbers | **+37.8%** | **+11.7%** | -16.7% | -7.8% | -73.7% | **+3.1%** | +1.6% | **+44.7%** |
| Batch of 500, texts | **+55.0%** | **+111.9%** | **+132.0%** | **+63.9%** | **+337.5%** | **+58.2%** | **+94.1%** | **+61.3%** |
| Whole balance, no reference | **+31.4%** | **+13.0%** | **+6.2%** | **+5.0%** | **+4.5%** | **+8.7%** | **+9.5%** | **+36.7%** |
| Signed, batch of 500 | -13.9% | -66.9% | -76.1% | -66.2% | -85.0% | -58.8% | -67.7% | -8.8% |

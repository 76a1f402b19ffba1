// The calls that one account pays for take turns, however many there are.
import { type Address, getAddress } from 'viem'
import type { Ledger, Payer } from './client.ts'
import { UnconfirmedError } from './errors.ts'
import type { Abortable } from './poll.ts'
import { Semaphore } from './semaphore.ts'

/** How many of an account's calls are under way at once. */
const maxInFlight = 256

/** What a call takes from the account's allowance, and what that is. An approval replaces the last, so two must not overlap. */
type Needs = { spends?: bigint; allowance?: bigint }

export async function withPayer<T>(ledger: Ledger, account: Address, call: (payer: Payer) => Promise<T>): Promise<T> {
  const address = getAddress(account)
  const payer: Payer = ledger.payers.get(address) ?? {
    calls: 0,
    isShared: false,
    turns: new Semaphore(maxInFlight),
    nonces: new Set(),
    spending: 0n,
  }
  ledger.payers.set(address, payer)
  if (++payer.calls > 1) payer.isShared = true
  try {
    return await call(payer)
  } finally {
    if (--payer.calls === 0) ledger.payers.delete(address)
  }
}

export async function inTurn<T>(
  payer: Payer,
  { spends = 0n, allowance = 0n, signal }: Needs & Abortable,
  call: () => Promise<T>,
): Promise<T> {
  payer.spending += spends
  try {
    const isAlone = spends > 0n && payer.spending > allowance
    return await payer.turns.run(call, { weight: isAlone ? maxInFlight : 1, signal })
  } catch (error) {
    throw signal?.aborted && error === signal.reason ? new UnconfirmedError(error) : error
  } finally {
    payer.spending -= spends
  }
}

// The calls that one account pays for take turns, however many there are.
import { type Address, getAddress } from 'viem'
import type { Ledger, Payer } from './client.ts'
import { UnconfirmedError } from './errors.ts'
import { allowance } from './ledger.ts'
import type { Abortable } from './poll.ts'
import { Semaphore } from './semaphore.ts'

/** How many of an account's calls are under way at once. */
const maxInFlight = 256

export type Needs = {
  /** A batch names the whole history of its sender, so it and any payment that overlaps with it make each other revert. */
  isBatch?: boolean
  /** What the call takes from the account's allowance. An approval replaces the last one, so two must not overlap either. */
  spends?: bigint
}

export async function inTurn<T>(
  ledger: Ledger,
  account: Address,
  { isBatch, spends = 0n, signal }: Needs & Abortable,
  call: (payer: Payer) => Promise<T>,
): Promise<T> {
  const address = getAddress(account)
  const payer = ledger.payers.get(address) ?? { calls: 0, turns: new Semaphore(maxInFlight), nonces: new Set(), spending: 0n }
  ledger.payers.set(address, payer)
  payer.calls++
  payer.spending += spends
  try {
    const isAlone = isBatch || (spends > 0n && payer.spending > (await allowance(ledger, address)))
    return await payer.turns.run(() => call(payer), { weight: isAlone ? maxInFlight : 1, signal })
  } catch (error) {
    throw signal?.aborted && error === signal.reason ? new UnconfirmedError(error) : error
  } finally {
    payer.spending -= spends
    if (--payer.calls === 0) ledger.payers.delete(address)
  }
}

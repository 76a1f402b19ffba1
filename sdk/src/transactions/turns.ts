// The calls that one account pays for take turns, however many there are.
import { type Address, getAddress } from 'viem'
import type { Ledger, Payer } from '../client.ts'
import { UnconfirmedError } from '../model/errors.ts'
import { Allowance } from '../plumbing/allowance.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { Semaphore } from '../plumbing/semaphore.ts'

/** How many of an account's calls are under way at once. */
const maxInFlight = 1024

export async function withPayer<T>(ledger: Ledger, account: Address, call: (payer: Payer) => Promise<T>): Promise<T> {
  const address = getAddress(account)
  const payer: Payer = ledger.payers.get(address) ?? {
    calls: 0,
    isShared: false,
    turns: new Semaphore(maxInFlight),
    nonces: new Set(),
    allowances: new Map(),
  }
  ledger.payers.set(address, payer)
  if (++payer.calls > 1) payer.isShared = true
  try {
    return await call(payer)
  } finally {
    if (--payer.calls === 0) ledger.payers.delete(address)
  }
}

/** Each route has its own spender, and so its own allowance. */
export function allowanceOf({ allowances }: Payer, { custodian }: Ledger): Allowance {
  const allowance = allowances.get(custodian) ?? new Allowance()
  allowances.set(custodian, allowance)
  return allowance
}

export function inTurn<T>(payer: Payer, { signal }: Abortable, call: () => Promise<T>): Promise<T> {
  return unconfirmedIfAborted(payer.turns.run(call, { signal }), { signal })
}

/** Gives a call that was aborted while it waited the same error as one that was under way. */
export function unconfirmedIfAborted<T>(call: Promise<T>, { signal }: Abortable): Promise<T> {
  return call.catch((error) => Promise.reject(signal?.aborted && error === signal.reason ? new UnconfirmedError(error) : error))
}

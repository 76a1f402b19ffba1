// Lets a call's signal end it while a node or a wallet keeps it waiting.
import type { EIP1193RequestFn } from 'viem'
import type { Ledger, Trestle } from '../client.ts'
import { aborted, action, TrestleError, UnconfirmedError } from '../model/errors.ts'
import type { Abortable } from '../plumbing/poll.ts'

type Action<Given, Result> = (trestle: Trestle, parameters: Given) => Promise<Result>

/** An action that only reads from nodes. */
export const reading = <Given extends Abortable, Result>(run: Action<Given, Result>): Action<Given, Result> =>
  abortable(run, aborted)

/** An action that may send a transaction. */
export const sending = <Given extends Abortable, Result>(run: Action<Given, Result>): Action<Given, Result> =>
  abortable(run, (cause) => new UnconfirmedError(cause))

/** Gives an action ledgers whose requests fail once its signal aborts. Those that it shares with other calls go on for them. */
function abortable<Given extends Abortable, Result>(
  run: Action<Given, Result>,
  onAbort: (cause: unknown) => TrestleError,
): Action<Given, Result> {
  return action(async (trestle: Trestle, parameters: Given) => {
    const { signal } = parameters
    if (!signal) return run(trestle, parameters)
    const waiting = new Set<(reason: unknown) => void>()
    const leave = (): void => {
      for (const reject of waiting) reject(signal.reason)
    }
    const unlessAborted: Ledger['unlessAborted'] = (ask) =>
      new Promise((resolve, reject) => {
        signal.throwIfAborted()
        waiting.add(reject)
        Promise.resolve(ask())
          .then(resolve, reject)
          .finally(() => waiting.delete(reject))
      })
    const bind = (ledger?: Ledger): Ledger | undefined => {
      if (!ledger) return undefined
      const ask = ledger.node.request as EIP1193RequestFn
      const request = (...args: Parameters<EIP1193RequestFn>): Promise<unknown> => unlessAborted(() => ask(...args))
      return { ...ledger, unlessAborted, node: { ...ledger.node, request: request as Ledger['node']['request'] } }
    }
    const ledgers = { deposits: bind(trestle.ledgers.deposits), payouts: bind(trestle.ledgers.payouts) }
    signal.addEventListener('abort', leave)
    try {
      return await run({ ...trestle, ledgers }, parameters)
    } catch (error) {
      throw signal.aborted && !(error instanceof TrestleError) ? onAbort(signal.reason) : error
    } finally {
      signal.removeEventListener('abort', leave)
    }
  })
}

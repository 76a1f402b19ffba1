import { describe, ReferenceUsedError, UnconfirmedError } from '@trestle/sdk'
import { useRef, useState } from 'preact/hooks'

/** Something that the visitor has started, of which one runs at a time. `busy` says what it is doing. */
export type Task = {
  busy?: string
  error?: unknown
  /** The work must end once its signal aborts. */
  run(busy: string, work: (signal: AbortSignal, report: (busy: string) => void) => Promise<void>): void
  /** Ends the wait. A wallet may never answer, and its owner may take any time, so only the visitor can decide that. */
  stop(): void
  /** Forgets the error. */
  dismiss(): void
}

export function useTask(): Task {
  const [state, setState] = useState<Pick<Task, 'busy' | 'error'>>({})
  const stopper = useRef<AbortController>(null)
  const run: Task['run'] = (busy, work) => {
    if (state.busy) return
    setState({ busy })
    stopper.current = new AbortController()
    work(stopper.current.signal, (busy) => setState({ busy })).then(
      () => setState({}),
      (error) => setState({ error }),
    )
  }
  const stop = (): void => stopper.current?.abort(new Error('Stopped waiting. Your wallet may still have a request open.'))
  return { ...state, run, stop, dismiss: () => setState(({ busy }) => ({ busy })) }
}

/** Leaves something that cannot be aborted, such as a wallet's request. */
export function unlessStopped<T>(signal: AbortSignal, pending: Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    signal.addEventListener('abort', () => reject(signal.reason))
    pending.then(resolve, reject)
    signal.throwIfAborted()
  })
}

/** Wallets share the codes of these errors, and each words them differently. */
const walletErrors: Record<string, string> = {
  '4001': 'The request was declined in the wallet.',
  '-32002': 'Your wallet is still waiting for an answer to an earlier request. Open it to go on.',
}

export function explain(error: unknown): string {
  if (error instanceof UnconfirmedError && error.cause instanceof ReferenceUsedError) return describe(error.cause) // It is final.
  const { code, shortMessage } = Object(error) // An error of viem's may be a node's, whose codes mean something else.
  return (!shortMessage && walletErrors[code]) || describe(error)
}

import { describe, ReferenceUsedError, UnconfirmedError } from '@trestle/sdk'
import { useState } from 'preact/hooks'

/** Something that the visitor has started, of which one runs at a time. `busy` says what it is doing. */
export type Task = {
  busy?: string
  error?: unknown
  run(busy: string, work: (report: (busy: string) => void) => Promise<void>): void
  /** Forgets the error. */
  dismiss(): void
}

export function useTask(): Task {
  const [state, setState] = useState<Pick<Task, 'busy' | 'error'>>({})
  const run: Task['run'] = (busy, work) => {
    if (state.busy) return
    setState({ busy })
    work((busy) => setState({ busy })).then(
      () => setState({}),
      (error) => setState({ error }),
    )
  }
  return { ...state, run, dismiss: () => setState(({ busy }) => ({ busy })) }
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

import type { VNode } from 'preact'
import { useContext, useState } from 'preact/hooks'
import { type Ledger, ledgerNames } from '../format.ts'
import { explain, unlessStopped, useTask } from '../task.ts'
import { Visit } from '../visit.ts'
import { watchToken } from '../wallet.ts'
import { Icon } from './icon.tsx'
import { StopWaiting } from './stop.tsx'

/** A wallet shows no balance of a token that it has not been told about. */
export function AddToken({ ledger }: { ledger: Ledger }): VNode | null {
  const { site, connection } = useContext(Visit)
  const [task, [isAdded, setAdded]] = [useTask(), useState(false)]
  if (!site || !connection) return null
  const add = () =>
    task.run('Look at your wallet…', (signal) =>
      unlessStopped(signal, watchToken(connection, ledgerNames[ledger], site[ledger])).then(setAdded),
    )
  return (
    <div class="add-token" aria-live="polite">
      <button type="button" class="chip" onClick={add}>
        <Icon name={isAdded ? 'check' : 'wallet'} />
        {task.busy ?? (isAdded ? 'Added to your wallet' : `Add ${site[ledger].token_symbol ?? 'token'} to wallet`)}
      </button>
      <StopWaiting task={task} />
      {task.error !== undefined && <small class="problem">{explain(task.error)}</small>}
    </div>
  )
}

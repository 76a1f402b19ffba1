import type { Transfer } from '@trestle/sdk'
import type { VNode } from 'preact'
import { type Ledger, lastName, ledgerNames, routes } from '../format.ts'
import { Icon } from './icon.tsx'

/** A ledger's name, with the colour that it has on every page. */
export function Chain({ ledger, name = ledgerNames[ledger] }: { ledger: Ledger; name?: string }): VNode {
  return <span class={`chain ${ledger}`}>{name}</span>
}

export function Route({ transfer }: { transfer: Transfer }): VNode {
  const { direction, onward } = transfer
  return (
    <span class="route">
      <Chain ledger={routes[direction].from} />
      <Icon name="forward" />
      <span class="spoken"> to </span>
      <Chain ledger={onward ? 'brindle' : routes[direction].to} name={lastName(transfer)} />
    </span>
  )
}

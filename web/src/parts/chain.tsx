import type { Direction } from '@trestle/sdk'
import type { VNode } from 'preact'
import { type Ledger, ledgerNames, routes } from '../format.ts'
import { Icon } from './icon.tsx'

/** A ledger's name, with the colour that it has on every page. */
export function Chain({ ledger }: { ledger: Ledger }): VNode {
  return <span class={`chain ${ledger}`}>{ledgerNames[ledger]}</span>
}

export function Route({ direction }: { direction: Direction }): VNode {
  return (
    <span class="route">
      <Chain ledger={routes[direction].from} />
      <Icon name="forward" />
      <span class="spoken"> to </span>
      <Chain ledger={routes[direction].to} />
    </span>
  )
}

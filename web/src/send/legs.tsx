import { type Amount, answer, type Direction, toUnits } from '@trestle/sdk'
import type { VNode } from 'preact'
import { api, type Live, useLive } from '../data.ts'
import { dollars, routes, tokenNames } from '../format.ts'
import { AddToken } from '../parts/add-token.tsx'
import { Chain } from '../parts/chain.tsx'
import { Icon } from '../parts/icon.tsx'
import { writeAmount } from './amount.ts'
import { type Entry, Input, Problem } from './controls.tsx'
import type { Funds } from './funds.ts'
import { swapLink } from './texts.ts'

type Props = { direction: Direction; entry: Entry; funds: Live<Funds>; arrives?: Amount; onSwap(): void }

/** What leaves one ledger and what arrives on the other, with the link that swaps the two. */
export function Legs({ direction, entry, funds, arrives, onSwap }: Props): VNode {
  const { from, to } = routes[direction]
  function swap(event: MouseEvent): void {
    event.preventDefault()
    if (!entry.isLocked) onSwap()
  }
  return (
    <div class="legs">
      <div class="leg from">
        <div class="label">
          <label for="amount">
            <span class="spoken">Amount </span>From <Chain ledger={from} />
          </label>
          <small>{tokenNames[from]}</small>
        </div>
        <div class="figure">
          <span aria-hidden="true">$</span>
          <Input {...entry} placeholder="0.00" />
        </div>
        <div class="aside">
          <small id="amount-hint">
            {funds.error === undefined ? funds.data && `You have ${dollars(funds.data.amount)}` : 'Your balance is not known'}
          </small>
          <Max held={funds.data?.amount} entry={entry} />
        </div>
        <Problem {...entry} />
      </div>
      <a
        id="swap"
        class="swap"
        href={swapLink(direction)}
        aria-label="Swap From and To"
        aria-disabled={entry.isLocked}
        onClick={swap}
      >
        <Icon name="swap" />
      </a>
      <div class="leg to">
        <div class="label">
          <span>
            To <Chain ledger={to} />
          </span>
          <small>{tokenNames[to]}</small>
        </div>
        <p class={arrives ? 'figure' : 'figure unknown'}>{arrives ? dollars(arrives) : entry.value ? '$…' : '$0.00'}</p>
        <div class="aside">{!entry.isLocked && <AddToken ledger={to} />}</div>
      </div>
    </div>
  )
}

/** Enters the whole balance, or the largest transfer if that is less. */
function Max({ held, entry: { isLocked, set } }: { held?: Amount; entry: Entry }): VNode | null {
  const { data } = useLive(() => answer(api.GET('/v1/deployment')), { key: 'limits', everyMs: 3000, isSettled: () => true })
  const largest = data?.lane_limits.at(-1)
  if (!held || !largest || toUnits(held) === 0n) return null
  return (
    <button
      type="button"
      class="chip"
      disabled={isLocked}
      onClick={() => set(writeAmount(toUnits(held) < toUnits(largest) ? held : largest))}
    >
      Max
    </button>
  )
}

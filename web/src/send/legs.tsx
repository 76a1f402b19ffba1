import { type Amount, answer, type Direction, toUnits } from '@trestle/sdk'
import type { VNode } from 'preact'
import { api, type Live, type Site, useLive } from '../data.ts'
import { dollars, labelOfLedger, routes, tokenNames } from '../format.ts'
import { AddToken } from '../parts/add-token.tsx'
import { Chain } from '../parts/chain.tsx'
import { Icon } from '../parts/icon.tsx'
import { writeAmount } from './amount.ts'
import { type Entry, Input, Problem } from './controls.tsx'
import { type FeeRate, spendableOf } from './fee.ts'
import type { Funds } from './funds.ts'
import { swapLink, type Texts } from './texts.ts'

type Props = { site: Site; direction: Direction; entry: Entry; funds: Live<Funds>; rate: FeeRate; arrives?: Amount; texts: Texts }

/** What leaves one ledger and what arrives on the other, with the link that swaps the two. */
export function Legs({ site, direction, entry, funds, rate, arrives, texts }: Props): VNode {
  const { from, to } = routes[direction]
  const [names, onward] = [{ ashgrove: site.network.home, brindle: site.name }, texts.way?.onward]
  const [source, last] = [names[from], onward ?? names[to]]
  const hasChoice = site.network.routes.length > 1
  const choice = { site, isLocked: entry.isLocked }
  const { choose } = texts
  function swap(event: MouseEvent): void {
    event.preventDefault()
    if (entry.isLocked) return
    if (onward) choose(last, source)
    else texts.swap()
  }
  return (
    <div class="legs">
      <div class="leg from">
        <div class="label">
          {hasChoice ? (
            <LedgerChoice {...choice} label="From" value={source} set={(name) => choose(name, name === last ? source : last)} />
          ) : (
            <span>
              From <Chain ledger={from} />
            </span>
          )}
          <label for="amount" class="spoken">
            Amount from {labelOfLedger(source)}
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
          <Max held={funds.data && spendableOf(rate, funds.data.amount)} entry={entry} />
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
          {hasChoice ? (
            <LedgerChoice {...choice} label="To" value={last} set={(name) => choose(name === source ? last : source, name)} />
          ) : (
            <span>
              To <Chain ledger={to} />
            </span>
          )}
          {!onward && <small>{tokenNames[to]}</small>}
        </div>
        <p class={arrives ? 'figure' : 'figure unknown'}>{arrives ? dollars(arrives) : entry.value ? '$…' : '$0.00'}</p>
        <div class="aside">{!entry.isLocked && !onward && <AddToken ledger={to} />}</div>
      </div>
    </div>
  )
}

type ChoiceProps = { site: Site; label: string; value: string; isLocked: boolean; set(name: string): void }

function LedgerChoice({ site: { network }, label, value, isLocked, set }: ChoiceProps): VNode {
  return (
    <span class="choice">
      <label for={`ledger-${label}`}>{label}</label>
      <select id={`ledger-${label}`} value={value} disabled={isLocked} onChange={({ currentTarget }) => set(currentTarget.value)}>
        {[network.home, ...network.routes.map(({ name }) => name)].map((name) => (
          <option key={name} value={name}>
            {labelOfLedger(name)}
          </option>
        ))}
      </select>
    </span>
  )
}

/** Enters all that can be spent, or the largest transfer if that is less. */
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

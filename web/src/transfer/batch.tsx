// The transfers that one transaction sent or delivered.
import { answer, fromUnits, getTransfers, type Schemas, type Transfer, toUnits } from '@trestle/sdk'
import type { VNode } from 'preact'
import { getAddress, type Hash } from 'viem'
import { api, useLive } from '../data.ts'
import { Export } from '../explorer/export.tsx'
import { Pager } from '../explorer/pager.tsx'
import { TransferTable } from '../explorer/table.tsx'
import { count, dollars, explorerLink, ledgerNames, moment, routes } from '../format.ts'
import { batchLink, searchLink } from '../links.ts'
import { Hex } from '../parts/hex.tsx'
import { Await, Badge, Fact, Heading, Pruned, type Tone } from '../parts/states.tsx'
import { labelOf } from '../story.ts'

type Props = { hash: Hash; first: Transfer; page: Schemas['TransferPage']; cursors: string[] }

export function Batch({ hash, first, page, cursors }: Props): VNode {
  const tx = [
    first.source,
    first.destination,
    first.refund?.destination,
    first.fill?.tx,
    first.onward?.forwarded,
    first.onward?.returned,
  ].find((each) => each?.hash === hash)
  const ledger = tx?.ledger ?? routes[first.direction].to
  const whole = useLive(() => getTransfers({ api }, { tx: hash }), {
    key: hash,
    everyMs: 3000,
    isSettled: ({ transfers, behind }) => !behind && transfers.every(({ final, stage }) => final && stage !== 'owed'),
  })
  return (
    <>
      <Heading title="A batch of transfers">
        {tx === first.source ? 'Sent' : 'Delivered'} together on {ledgerNames[ledger]}
        {tx?.block && tx.time && `, in block ${tx.block}, at ${moment(tx.time)}`}
      </Heading>
      <Await live={whole}>{({ transfers }) => <Totals transfers={transfers} />}</Await>
      <section class="card" aria-label="Transfers">
        <div class="toolbar">
          <dl class="facts stacked">
            <Fact label="Transaction">
              <Hex value={hash} href={explorerLink(ledger, 'tx', hash)} />
            </Fact>
            {first.sender && whole.data?.transfers.every(({ sender }) => sender === first.sender) && (
              <Fact label="All from">
                <Hex value={getAddress(first.sender)} href={searchLink(first.sender)} />
              </Fact>
            )}
          </dl>
          <Export urlAt={(replica) => `${replica}/v1/transactions/${hash}/transfers.csv`} />
        </div>
        <TransferTable transfers={page.transfers} />
        <Pruned before={page.pruned_before ?? whole.data?.prunedBefore} />
        <Pager cursors={cursors} next={page.next} />
      </section>
    </>
  )
}

const totalOf = (transfers: Transfer[]): string =>
  dollars(fromUnits(transfers.reduce((total, { amount = '0' }) => total + toUnits(amount), 0n)))

/** A recipient gets less than was sent if a filler paid, and in a wind-down. */
function outcomeOf(transfers: Transfer[]): string {
  const [sent, paid] = [
    totalOf(transfers),
    totalOf(transfers.map((each) => ({ ...each, amount: each.fill?.received ?? each.paid_out ?? each.amount }))),
  ]
  if (paid === sent) return sent
  return transfers.some(({ fill }) => fill) ? `${paid}, of ${sent} that was sent` : `${paid}, the wind-down's share of ${sent}`
}

function Totals({ transfers }: { transfers: Transfer[] }): VNode {
  const groups = new Map<string, { tone: Tone; members: Transfer[] }>()
  for (const transfer of transfers) {
    const [label, tone] = labelOf(transfer)
    if (!groups.has(label)) groups.set(label, { tone, members: [] })
    groups.get(label)?.members.push(transfer)
  }
  return (
    <dl class="books totals">
      <Fact label="Total">{totalOf(transfers)}</Fact>
      <Fact label="Transfers">
        {count(transfers.length)}
        <small>{count(transfers.filter(({ final }) => final).length)} final</small>
      </Fact>
      <Fact label="By status">
        {[...groups].map(([label, { tone, members }]) => (
          <p key={label}>
            <Badge tone={tone}>
              {label}: {count(members.length)}
            </Badge>{' '}
            {outcomeOf(members)}
          </p>
        ))}
      </Fact>
    </dl>
  )
}

/** Links to a transaction's batch, if the transaction has more than one transfer. */
export function BatchLink({ hash }: { hash: Hash }): VNode | null {
  const params = { path: { hash }, query: { limit: 2 } }
  const { data } = useLive(() => answer(api.GET('/v1/transactions/{hash}', { params })), {
    key: hash,
    everyMs: 5000,
    isSettled: () => true,
  })
  return data?.transfers[1] ? (
    <small>
      <a href={batchLink(hash)}>See the whole batch</a>
    </small>
  ) : null
}

import {
  ApiError,
  type AsOf,
  answer,
  type Direction,
  getTransfers,
  isTransferOf,
  type Schemas,
  type Transfer,
} from '@trestle/sdk'
import type { ComponentChildren } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import { type Hash, zeroHash } from 'viem'
import { api, type Live, useLive } from '../data.ts'
import { type Attempt, loadAttempts, updatePayment } from '../drafts.ts'
import { blocksOf, dollars, duration, explorerLink, ledgerNames, moment, routeName, routes } from '../format.ts'
import { resumeLink, searchLink, txLink } from '../links.ts'
import { Hex } from '../parts/hex.tsx'
import { Await, Badge, Empty, Fact, Heading, Notice, Pruned, UpTo, useTitle } from '../parts/states.tsx'
import { Timeline } from '../parts/timeline.tsx'
import { kindNames, Pager, TransferList, useRestart } from '../parts/transfer-list.tsx'
import { closeIfFinal } from '../settle.ts'
import { labelOf, summaryOf } from '../story.ts'

const everyMs = 1000

/** A 404 is an answer, and replaces the previous one: there is no such transfer up to its blocks. */
function noneUpTo(error: unknown): { none: AsOf; pruned_before?: string } {
  if (error instanceof ApiError && error.status === 404 && error.asOf)
    return { none: error.asOf, pruned_before: error.prunedBefore }
  throw error
}

export function TransferPage({ id }: { id: string }) {
  const [direction, lane, number] = id.split('/')
  const path = { direction: direction as Direction, lane: Number(lane), number: Number(number) }
  const load = () => answer(api.GET('/v1/transfers/{direction}/{lane}/{number}', { params: { path } })).catch(noneUpTo)
  return (
    <Lookup live={useLive(load, { key: id, everyMs })}>
      {(found) =>
        'none' in found ? (
          <Unknown asOf={found.none}>There is no transfer with the ID {id}</Unknown>
        ) : (
          <Details transfer={found.transfer} asOf={found.as_of} />
        )
      }
    </Lookup>
  )
}

/** `repeat` means that the visitor tried to pay a reference which this transaction had paid. */
export function TransactionPage({ hash, repeat }: { hash: Hash; repeat: boolean }) {
  const [cursors, setCursors] = useState<string[]>([])
  const params = { path: { hash }, query: { cursor: cursors.at(-1) } }
  const attempt = loadAttempts().find(({ tx }) => tx === hash)
  const isOurs = (transfer: Transfer) => !!attempt && isTransferOf(transfer, attempt.sender, attempt.order)
  async function load(): Promise<Schemas['TransferPage']> {
    const page = await answer(api.GET('/v1/transactions/{hash}', { params }))
    if (!attempt || !page.next || page.transfers.some(isOurs)) return page
    const ours = (await getTransfers({ api }, { tx: hash })).transfers.find(isOurs)
    return ours ? { transfers: [ours], as_of: ours.asOf } : page
  }
  const live = useLive(() => load().catch(noneUpTo), { key: JSON.stringify(params), everyMs })
  useRestart(live, setCursors)
  return (
    <Lookup live={live}>
      {(page) => {
        const [first, second] = 'none' in page ? [] : page.transfers
        if ('none' in page || !first) {
          const advice = (
            <>
              If this is a reference's hash, <a href={searchLink(hash)}>search for that</a>.{' '}
              {attempt && <SendAgain attempt={attempt} />}
            </>
          )
          return (
            <Unknown asOf={'none' in page ? page.none : page.as_of} advice={advice} prunedBefore={page.pruned_before}>
              This transaction has sent or delivered no transfer
            </Unknown>
          )
        }
        // Anybody can put a signed order in one transaction with transfers of their own, and a reorg can take it out again.
        const ours = page.transfers.find(isOurs)
        const isAlone = !second && cursors.length === 0 && !(attempt && first.id)
        if (ours || isAlone) return <Details transfer={ours ?? first} asOf={page.as_of} repeat={repeat} />
        return (
          <div class="narrow">
            {attempt && (
              <Notice tone="warn">
                None of these is your payment with the reference {attempt.order.reference}. <SendAgain attempt={attempt} />
              </Notice>
            )}
            <Heading title="A batch of transfers">
              {first.source.hash === hash ? 'Sent' : 'Delivered'} together in {hash}
            </Heading>
            <section class="card" aria-label="Transfers">
              <TransferList
                transfers={page.transfers}
                link={({ id, version1 }) => (version1 ? txLink(hash) : `#/transfer/${id}`)}
              />
              <Pruned before={page.pruned_before} />
              <Pager cursors={cursors} next={page.next} go={setCursors} />
            </section>
          </div>
        )
      }}
    </Lookup>
  )
}

/** A transfer has its own heading. This one is shown until a transfer has loaded. */
function Lookup<Data>(props: { live: Live<Data>; children: (data: Data) => ComponentChildren }) {
  return props.live.data === undefined ? (
    <Untitled>
      <Await {...props} />
    </Untitled>
  ) : (
    <Await {...props} />
  )
}

function Unknown({
  asOf,
  prunedBefore,
  advice,
  children,
}: {
  asOf: AsOf
  prunedBefore?: string
  advice?: ComponentChildren
  children: ComponentChildren
}) {
  return (
    <Untitled>
      <Empty title="Not found so far">
        {children} <UpTo asOf={asOf} />. This page keeps looking. {advice}
      </Empty>
      <Pruned before={prunedBefore} />
    </Untitled>
  )
}

function Untitled({ children }: { children: ComponentChildren }) {
  return (
    <div class="narrow">
      <Heading title="Transfer" />
      <div class="card">{children}</div>
    </div>
  )
}

function SendAgain({ attempt }: { attempt: Attempt }) {
  return <a href={resumeLink(attempt)}>Send it again with the same reference</a>
}

function Details({ transfer: shown, asOf, repeat }: { transfer: Transfer; asOf: Schemas['AsOf']; repeat?: boolean }) {
  const { behind } = asOf
  const transfer = { ...shown, final: shown.final && !behind } // A replica that is behind may be on a branch that lost.
  const { amount, kind, direction, expected_at, source, paid_by: paidBy } = transfer
  const [label, tone] = labelOf(transfer)
  const attempt = loadAttempts().find(
    ({ tx, sender, order }) => tx === source.hash && (!transfer.id || isTransferOf(transfer, sender, order)),
  )
  useEffect(() => {
    if (!attempt) return
    updatePayment(attempt, { isUnseen: false })
    closeIfFinal(attempt, transfer, behind)
  }, [attempt?.id, transfer.final])
  const secondsLeft = expected_at && (Date.parse(expected_at) - Date.now()) / 1000
  useTitle(label)
  return (
    <>
      {behind && <Notice tone="warn">This may be out of date, and a reorg may have undone it.</Notice>}
      {repeat && (
        <Notice tone="busy">That reference had been paid already, so nothing more was sent. This is its transfer.</Notice>
      )}
      <div class="heading receipt">
        <p>{[kind && kindNames[kind], routeName(direction)].filter(Boolean).join(' · ')}</p>
        <h1>
          {amount ? dollars(amount) : 'Transfer'} <Badge tone={tone}>{label}</Badge>
        </h1>
      </div>
      <div class="columns">
        <section class="card" aria-label="Progress">
          <div class={`notice lead ${tone}`}>
            <p role="status">{summaryOf(transfer)}</p>
            {typeof secondsLeft === 'number' && <small>{expectation(secondsLeft)}</small>}
            {paidBy && <a href={txLink(paidBy)}>See the payment that was made</a>}
            {attempt && !transfer.id && !paidBy && <SendAgain attempt={attempt} />}
          </div>
          <Timeline transfer={transfer} />
        </section>
        <Facts transfer={transfer} asOf={asOf} reference={attempt?.order.reference} />
      </div>
    </>
  )
}

function expectation(secondsLeft: number): string {
  if (secondsLeft > 1) return `Expected in about ${duration(secondsLeft)}`
  return secondsLeft > -5 ? 'Expected any moment' : 'Taking longer than expected'
}

function Facts({ transfer, asOf, reference }: { transfer: Transfer; asOf: AsOf; reference?: string }) {
  const { id, sender, recipient, ref, numbered, paid_out: paidOut, deadline, source, destination, refund } = transfer
  const transactions = [
    ['Sent', source],
    [refund ? 'Turned back' : 'Delivery', destination],
    ['Refund', refund?.destination],
  ] as const
  return (
    <section class="card" aria-labelledby="details">
      <h2 id="details">Details</h2>
      <dl class="facts stacked">
        {reference && <Fact label="Reference">{reference}</Fact>}
        {numbered && (
          <Fact label="Reference">
            Number {numbered.number} of series {numbered.series}
          </Fact>
        )}
        {paidOut && <Fact label="Paid out in the wind-down">{dollars(paidOut)}</Fact>}
        {sender && (
          <Fact label="From">
            <Hex value={sender} href={searchLink(sender)} />
          </Fact>
        )}
        {recipient && (
          <Fact label="To">
            <Hex value={recipient} href={searchLink(recipient)} />
          </Fact>
        )}
        {transactions.map(
          ([what, tx]) =>
            tx && (
              <Fact key={what} label={`${what} on ${ledgerNames[tx.ledger]}${tx.block ? `, block ${tx.block}` : ''}`}>
                <Hex value={tx.hash} href={explorerLink(tx.ledger, 'tx', tx.hash)} />
              </Fact>
            ),
        )}
        {transfer.void?.tx && (
          <Fact label="Carried out before the repair in">
            <Hex value={transfer.void.tx} href={explorerLink(routes[transfer.direction].to, 'tx', transfer.void.tx)} />
          </Fact>
        )}
        {!reference && !numbered && ref && ref !== zeroHash && (
          <Fact label="Hash of its reference">
            <Hex value={ref} />
          </Fact>
        )}
        {id && <Fact label={transfer.stage === 'confirming' ? 'ID, which may change until it is confirmed' : 'ID'}>{id}</Fact>}
        {deadline && !destination && <Fact label="Refunded if not delivered by">{moment(deadline)}</Fact>}
        <Fact label="As of">{blocksOf(asOf)}</Fact>
      </dl>
    </section>
  )
}

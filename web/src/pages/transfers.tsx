import { type AsOf, cleanReference, exportUrl, type TransferFilter } from '@trestle/sdk'
import type { VNode } from 'preact'
import { useContext, useEffect } from 'preact/hooks'
import { addressProblem } from '../address.ts'
import { Export } from '../explorer/export.tsx'
import { Filters } from '../explorer/filters.tsx'
import { Pager, useRestart } from '../explorer/pager.tsx'
import { choicesOf, filterOf, useTransfers } from '../explorer/query.ts'
import { TransferTable } from '../explorer/table.tsx'
import { isHash, linkFor, searchLink } from '../links.ts'
import { Await, Empty, Heading, Notice, Pruned, UpTo } from '../parts/states.tsx'
import { asGenerated } from '../send/reference.ts'
import { nameStray } from '../stray.ts'
import { Visit } from '../visit.ts'

/** The newest transfers: all of them, or those of an address or a reference. */
export function TransfersPage({ search, query }: { search: string; query: URLSearchParams }): VNode {
  const choices = choicesOf(query)
  const filter = filterOf(search, choices)
  const mistake = mistakeIn(search.trim())
  const isReversed = choices.to !== '' && choices.from > choices.to
  const reference = cleanReference(search) ? `the reference “${search}”` : `a reference of ${nameStray([...search][0] ?? '')}`
  const subject = filter.ref ? `With ${reference}` : `Sent or received by ${search}`
  return (
    <>
      <Heading title={search ? 'Search results' : 'Transfers'}>
        {search ? subject : 'All that crosses the bridge, newest first.'}
      </Heading>
      {mistake && <Notice tone="warn">{mistake}</Notice>}
      <section class="card" aria-label="Results">
        <div class="toolbar">
          <Filters choices={choices} />
          {Object.values(choices).some(Boolean) && (
            <a class="button" href={searchLink(search)}>
              Clear
            </a>
          )}
          {!isReversed && <Export urlAt={(replica) => exportUrl(replica, filter)} />}
        </div>
        {isReversed ? (
          <Notice tone="warn">The first day is after the last.</Notice>
        ) : (
          <Results filter={filter} isMistaken={!!mistake} cursors={query.getAll('cursor')} />
        )}
      </section>
    </>
  )
}

/** Says what is wrong with a text that is nearly an address or a hash. It is searched for anyway, since it may be a reference. */
function mistakeIn(text: string): VNode | string | undefined {
  const digits = text.replace(/^0x/i, '')
  if (/^([0-9a-f]{40}|[0-9a-f]{64})$/i.test(text)) {
    return (
      <>
        An address or a transaction's hash begins with 0x. <a href={linkFor(`0x${text}`)}>Search again with 0x</a>
      </>
    )
  }
  if (!/^0x\S{20,80}$|^[0-9a-f]{36,80}$/i.test(text) || isHash(text)) return undefined
  if (digits.length <= 55) return addressProblem(text)
  const [stray] = /[^0-9a-f]/iu.exec(digits) ?? []
  if (stray) return `That has ${nameStray(stray)} in it, and a transaction's hash has only 0 to 9 and a to f.`
  return `A transaction's hash is 0x and 64 characters, and that has ${digits.length}.`
}

type Search = { filter: TransferFilter; isMistaken: boolean }

function Results({ filter, isMistaken, cursors }: Search & { cursors: string[] }): VNode {
  const [live, { connection }] = [useTransfers({ ...filter, limit: 20, cursor: cursors.at(-1) }), useContext(Visit)]
  useRestart(live)
  return (
    <Await live={live}>
      {({ transfers, next, as_of, pruned_before }) => (
        <>
          {filter.ref && transfers.length > 0 && (
            <Notice tone="busy">Anyone can use any reference. Check the sender before relying on a match.</Notice>
          )}
          {transfers.length > 0 ? (
            <TransferTable transfers={transfers} account={connection?.address} />
          ) : next || cursors.length > 0 ? (
            <Empty title="No matches on this page">{next ? 'The next page looks further back.' : 'This is the last page.'}</Empty>
          ) : (
            <Nothing filter={filter} isMistaken={isMistaken} asOf={as_of} />
          )}
          <Pruned before={pruned_before} />
          <Pager cursors={cursors} next={next} />
        </>
      )}
    </Await>
  )
}

function Nothing({ filter, isMistaken, asOf }: Search & { asOf: AsOf }): VNode {
  const generated = asGenerated(filter.ref ?? '')
  if (!Object.values(filter).some(Boolean)) {
    return (
      <Empty title="No transfers yet" icon="forward">
        There are none <UpTo asOf={asOf} />. The first one will appear here. <a href="#/send">Send money</a>
      </Empty>
    )
  }
  return (
    <Empty title={isMistaken && filter.ref ? 'No match as a reference' : 'No transfers match'}>
      There are none <UpTo asOf={asOf} />, and this page keeps looking.{' '}
      {filter.ref && 'A reference has to match exactly, capitals and spaces included.'}
      {generated && generated !== filter.ref && <Redirect reference={generated} />}
    </Empty>
  )
}

/** Goes on to the search for a reference, with the same filters, once that has a match. */
function Redirect({ reference }: { reference: string }): null {
  const isFound = !!useTransfers({ ref: reference, limit: 1 }).data?.transfers.length
  useEffect(() => {
    if (isFound) location.replace(searchLink(reference) + location.hash.replace(/^[^?]*/, ''))
  }, [isFound])
  return null
}

import { type AsOf, answer } from '@trestle/sdk'
import { useState } from 'preact/hooks'
import { isAddress } from 'viem'
import { api, useLive } from '../data.ts'
import { Await, Empty, Heading, Notice, Pruned, UpTo } from '../parts/states.tsx'
import { Pager, TransferList, useRestart } from '../parts/transfer-list.tsx'

export function useTransfers(search: string, limit: number, cursor?: string) {
  const filter = isAddress(search, { strict: false }) ? { address: search } : { ref: search || undefined }
  const query = { ...filter, limit, cursor }
  return useLive(() => answer(api.GET('/v1/transfers', { params: { query } })), { key: JSON.stringify(query), everyMs: 2000 })
}

/** The newest transfers: all of them, or those of an address or a reference. */
export function TransfersPage({ search }: { search: string }) {
  const [cursors, setCursors] = useState<string[]>([])
  const live = useTransfers(search, 20, cursors.at(-1))
  useRestart(live, setCursors)
  const isReference = search !== '' && !isAddress(search, { strict: false })
  return (
    <div class="narrow">
      <Heading title={search ? 'Search results' : 'Transfers'}>
        {search
          ? isReference
            ? `With the reference “${search}”`
            : `Sent or received by ${search}`
          : 'All that crosses the bridge, newest first.'}
      </Heading>
      <section class="card" aria-label="Results">
        <Await live={live}>
          {({ transfers, next, as_of, pruned_before }) => (
            <>
              {isReference && transfers.length > 0 && (
                <Notice tone="busy">Anyone can use any reference. Check the sender before relying on a match.</Notice>
              )}
              {transfers.length > 0 ? (
                <TransferList transfers={transfers} />
              ) : (
                <Nothing search={search} isReference={isReference} asOf={as_of} />
              )}
              <Pruned before={pruned_before} />
              <Pager cursors={cursors} next={next} go={setCursors} />
            </>
          )}
        </Await>
      </section>
    </div>
  )
}

function Nothing({ search, isReference, asOf }: { search: string; isReference: boolean; asOf: AsOf }) {
  if (search === '') {
    return (
      <Empty title="No transfers yet" icon="forward">
        There are none <UpTo asOf={asOf} />. The first one will appear here. <a href="#/send">Send money</a>
      </Empty>
    )
  }
  return (
    <Empty title="No transfers match">
      There are none <UpTo asOf={asOf} />, and this page keeps looking.{' '}
      {isReference && 'A reference has to match exactly, capitals and spaces included.'}
    </Empty>
  )
}

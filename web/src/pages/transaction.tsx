import { ApiError, answer, createApi, getTransfers, isTransferOf, type Schemas, type Transfer } from '@trestle/sdk'
import type { VNode } from 'preact'
import { useContext } from 'preact/hooks'
import type { Hash } from 'viem'
import { api, type Site, useLive } from '../data.ts'
import { useRestart } from '../explorer/pager.tsx'
import { markOf, onLedger, searchLink } from '../links.ts'
import { Notice } from '../parts/states.tsx'
import { loadAttempts } from '../send/drafts.ts'
import { Batch } from '../transfer/batch.tsx'
import { Details, SendAgain } from '../transfer/details.tsx'
import { Lookup, NoTransfer, noneUpTo, Unknown } from '../transfer/lookup.tsx'
import { Visit } from '../visit.ts'

type Props = {
  hash: Hash
  /**
   * `tx` shows the visitor's own transfer or the only one, and otherwise the batch. `paid` adds that the visitor tried to pay its
   * reference again. `batch` always shows all.
   */
  view: 'tx' | 'paid' | 'batch'
  /** Its `transfer` names the one to show, and its `cursor`s the page of a batch. */
  query: URLSearchParams
}

/** Goes to the page of the route that has a transaction, if that is another. The API's root searches all of them. */
async function followToItsRoute({ name, network, api: urls }: Site, hash: Hash): Promise<void> {
  if (network.routes.length === 1) return
  const root = createApi(urls.map((url) => url.replace(/\/routes\/[^/]+$/, '')))
  const found = await answer(root.GET('/v1/transactions/{hash}', { params: { path: { hash }, query: { limit: 1 } } })).catch(
    () => {},
  )
  const route = network.routes.find((each) => each.name === found?.transfers[0]?.route)?.name
  if (route && route !== name) location.replace(onLedger(route, location.hash))
}

export function TransactionPage({ hash, view, query }: Props): VNode {
  const [cursors, mark] = [query.getAll('cursor'), view === 'tx' ? query.get('transfer') : null]
  const params = { path: { hash }, query: { cursor: cursors.at(-1) } }
  const attempt = view === 'batch' || mark ? undefined : loadAttempts().find(({ tx }) => tx === hash)
  const isOurs = (transfer: Transfer): boolean =>
    mark ? markOf(transfer) === mark : !!attempt && isTransferOf(transfer, attempt.sender, attempt.order)
  async function load(): Promise<Schemas['TransferPage']> {
    const page = await answer(api.GET('/v1/transactions/{hash}', { params }))
    if (!(attempt || mark) || !page.next || page.transfers.some(isOurs)) return page
    const ours = (await getTransfers({ api }, { tx: hash })).transfers.find(isOurs)
    return ours ? { transfers: [ours], as_of: ours.asOf } : page
  }
  const { site } = useContext(Visit)
  async function lookElsewhere(error: unknown): Promise<never> {
    if (site && error instanceof ApiError && error.status === 404) await followToItsRoute(site, hash)
    throw error
  }
  const live = useLive(() => load().catch(lookElsewhere).catch(noneUpTo), {
    key: JSON.stringify([params, mark]),
    everyMs: 1000,
    isSettled: (page) => 'none' in page && !!page.ran?.final,
  })
  useRestart(live)
  return (
    <Lookup live={live}>
      {(page) => {
        if ('none' in page && page.ran) {
          return (
            <NoTransfer hash={hash} ran={page.ran}>
              {attempt && <SendAgain attempt={attempt} />}
            </NoTransfer>
          )
        }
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
        const isAlone = !second && cursors.length === 0 && !((attempt || mark || view === 'batch') && first.id)
        if (ours || isAlone) return <Details transfer={ours ?? first} asOf={page.as_of} repeat={view === 'paid'} />
        return (
          <>
            {attempt && (
              <Notice tone="warn">
                None of these is your payment with the reference {attempt.order.reference}. <SendAgain attempt={attempt} />
              </Notice>
            )}
            {mark && <Notice tone="warn">This transaction no longer shows the transfer that the link is for.</Notice>}
            <Batch hash={hash} first={first} page={page} cursors={cursors} />
          </>
        )
      }}
    </Lookup>
  )
}

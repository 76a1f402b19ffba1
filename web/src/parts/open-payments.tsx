import { createTrestle, getTransfers, isOver, isTransferOf, type Transfer } from '@trestle/sdk'
import { useRef, useState } from 'preact/hooks'
import { type Site, useLive } from '../data.ts'
import { type Attempt, closePayment, loadOpen } from '../drafts.ts'
import { dollars, shorten } from '../format.ts'
import { resumeLink, txLink } from '../links.ts'
import { labelOf } from '../story.ts'

/** Closes a payment once a current replica shows that its own transfer is final, and returns whether it did. */
export function closeIfFinal(attempt: Attempt, transfer: Transfer | undefined, behind: boolean): boolean {
  const isFinal = !!transfer && isTransferOf(transfer, attempt.sender, attempt.order) && isOver(transfer, behind, { final: true })
  if (isFinal) closePayment(attempt)
  return isFinal
}

/** Lists the payments that were started in this browser, and are not final. */
export function OpenPayments({ site }: { site: Site }) {
  const [, setChanges] = useState(0)
  const open = loadOpen()
  if (open.length === 0) return null
  return (
    <section class="open-payments" aria-labelledby="open-payments">
      <h2 id="open-payments">Not final yet</h2>
      <ul>
        {open.map((attempt) => (
          <Row key={attempt.id} site={site} attempt={attempt} onClosed={() => setChanges((count) => count + 1)} />
        ))}
      </ul>
    </section>
  )
}

/** A lookup of a lost transaction waits for a block. Several at once would take all of the browser's connections to the API. */
let lastLookup: Promise<unknown> = Promise.resolve()

function Row({ site, attempt, onClosed }: { site: Site; attempt: Attempt; onClosed(): void }) {
  const { order, sender, tx } = attempt
  const wasFound = useRef(false)
  async function load() {
    if (!tx) return undefined
    const look = () => getTransfers(createTrestle({ deployment: site, api: site.api }), { tx })
    // What a row shows would grow old in the queue.
    const lookup = wasFound.current ? look() : lastLookup.then(look)
    if (!wasFound.current) lastLookup = lookup.catch(() => {})
    wasFound.current = false
    const { transfers, behind } = await lookup
    wasFound.current = true
    const ours = transfers.find((transfer) => isTransferOf(transfer, sender, order))
    if (closeIfFinal(attempt, ours, behind)) onClosed()
    return behind ? undefined : ours
  }
  const { data, error } = useLive(load, { key: tx ?? '', everyMs: 3000 })
  const state = data && error === undefined ? labelOf(data)[0] : 'Outcome not known'

  function forget() {
    if (!confirm(`This payment may go through. If you send it again under another reference, it can be paid twice. Forget it?`))
      return
    closePayment(attempt)
    onClosed()
  }
  return (
    <li>
      <p>
        {dollars(order.amount)} from {shorten(sender)} to {shorten(order.to)}, reference {order.reference}
      </p>
      {tx ? <a href={txLink(tx)}>{state}</a> : <span>{state}</span>}
      <a href={resumeLink(attempt)}>Resume</a>
      <button type="button" onClick={forget}>
        Forget
      </button>
    </li>
  )
}

// The form's texts, and where they come from. Those that were last sent or swapped are kept in the tab's history entry, so a reload
// brings back that very order, whatever link opened the form and whatever other tabs have sent since.
import type { Direction, Order } from '@trestle/sdk'
import { useState } from 'preact/hooks'
import type { Site } from '../data.ts'
import { formLink, onLedger, withQuery } from '../links.ts'
import { writeAmount } from './amount.ts'
import { type Attempt, draftOf, loadOpen, otherRouteOf } from './drafts.ts'
import type { Fields } from './problems.ts'
import { asGenerated, idOf, newId, referenceOn } from './reference.ts'

/** `fresh` is the reference that is known to be new since some time: the form's own, or one of which the visitor has said so. */
type Kept = { fields: Fields; fresh: { reference: string; newSince: string }; way?: Way }

/** The order's terms that are chosen and not typed. */
export type Way = Pick<Order, 'fast' | 'onward'>

export type Texts = Kept & {
  /** The open attempt that the form started from. */
  draft?: Attempt
  edit(name: keyof Fields, value: string): void
  resume(attempt: Attempt): void
  takeForNew(newSince: string): void
  /** SECURITY: call this before an attempt, so that a reload cannot offer the same payment under a new reference. */
  keep(): void
  /** Makes Back lead to an empty form. */
  forget(): void
  /** Opens the form of the other direction, with these texts. */
  swap(): void
  setFast(isOn: boolean): void
  /** Opens the form between two ledgers of the network, with these texts. */
  choose(from: string, to: string): void
}

const fieldsOf = ({ order: { amount, to, reference } }: Attempt): Fields => ({ amount: writeAmount(amount), to, reference })

const wayOf = ({ order: { fast, onward } }: Attempt): Way => ({ fast, onward })

const reverseOf = (direction: Direction): Direction => (direction === 'deposits' ? 'payouts' : 'deposits')

export const swapLink = (direction: Direction): string => formLink(reverseOf(direction))

/** `resumed` is the ID of a stored attempt, and `amount` that of a link. Either may be empty. */
function start(site: Site, direction: Direction, resumed: string, amount: string): Kept & Pick<Texts, 'draft'> {
  const kept: Kept | null = history.state
  if (kept) {
    const draft = loadOpen().find(
      (each) => each.order.direction === direction && each.order.reference === kept.fields.reference && !otherRouteOf(each),
    )
    return { ...kept, way: kept.way ?? (draft && wayOf(draft)), draft }
  }
  const draft = draftOf(direction, resumed, amount)
  const fresh = { reference: referenceOn(site, direction, newId()), newSince: new Date().toISOString() }
  return {
    draft,
    fresh,
    way: draft && wayOf(draft),
    fields: draft ? fieldsOf(draft) : { amount, to: '', reference: fresh.reference },
  }
}

export function useTexts(site: Site, direction: Direction, resumed: string, amount: string): Texts {
  const [state, setState] = useState(() => start(site, direction, resumed, amount))
  const { fields, fresh, way } = state
  const forget = (): void => history.replaceState(null, '')
  // SECURITY: the form's own reference keeps its ID, by which the other form knows of any attempt. Another goes along as it is.
  function carriedTo(name: string, other: Direction): Kept {
    if (fields.reference !== fresh.reference || asGenerated(fresh.reference) !== fresh.reference) return { fields, fresh }
    const reference = referenceOn({ ...site, name }, other, idOf(fresh.reference))
    return { fields: { ...fields, reference }, fresh: { ...fresh, reference } }
  }
  return {
    ...state,
    edit(name, value) {
      setState({ ...state, fields: { ...fields, [name]: value } })
      if (history.state) forget()
      // The form is no longer the link's, so a reload must not bring that back, and opening the link again must.
      if (name === 'amount' && location.hash.includes('?'))
        history.replaceState(null, '', withQuery(location.hash, { amount: '' }))
    },
    resume: (attempt) => setState({ ...state, fields: fieldsOf(attempt), way: wayOf(attempt) }),
    takeForNew: (newSince) => setState({ ...state, fresh: { reference: fields.reference, newSince } }),
    keep: () => history.replaceState({ fields, fresh, way }, '', formLink(direction)),
    forget,
    setFast(isOn) {
      setState({ ...state, way: { fast: isOn || undefined } })
      if (history.state) history.replaceState({ ...history.state, way: { fast: isOn || undefined } }, '')
    },
    choose(from, to) {
      const [name, home] = [site.name, site.network.home]
      const [isDeposit, route] = [from === home, from === home ? to : from]
      const chosen: Way = isDeposit ? { fast: way?.fast } : { onward: to === home ? undefined : to }
      const other = isDeposit ? 'deposits' : 'payouts'
      const link = onLedger(route === name ? undefined : route, formLink(other))
      history.pushState({ ...carriedTo(route, other), way: chosen }, '', link)
      if (route === name) dispatchEvent(new HashChangeEvent('hashchange'))
      else location.reload()
    },
    swap() {
      location.hash = swapLink(direction)
      const isBlank = !fields.amount && !fields.to && fields.reference === fresh.reference
      if (!isBlank) history.replaceState(carriedTo(site.name, reverseOf(direction)), '')
    },
  }
}

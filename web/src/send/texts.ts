// The form's texts, and where they come from. Those that were last sent or swapped are kept in the tab's history entry, so a reload
// brings back that very order, whatever link opened the form and whatever other tabs have sent since.
import type { Direction, Order } from '@trestle/sdk'
import { useState } from 'preact/hooks'
import type { Site } from '../data.ts'
import { formLink, onLedger, withQuery } from '../links.ts'
import { writeAmount } from './amount.ts'
import { type Attempt, draftOf, loadOpen, newReference } from './drafts.ts'
import type { Fields } from './problems.ts'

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
  choose(site: Site, from: string, to: string): void
}

const fieldsOf = ({ order: { amount, to, reference } }: Attempt): Fields => ({ amount: writeAmount(amount), to, reference })

const wayOf = ({ order: { fast, onward } }: Attempt): Way => ({ fast, onward })

export const swapLink = (direction: Direction): string => formLink(direction === 'deposits' ? 'payouts' : 'deposits')

/** `resumed` is the ID of a stored attempt, and `amount` that of a link. Either may be empty. */
function start(direction: Direction, resumed: string, amount: string): Kept & Pick<Texts, 'draft'> {
  const kept: Kept | null = history.state
  if (kept) {
    const draft = loadOpen().find(({ order }) => order.direction === direction && order.reference === kept.fields.reference)
    return { ...kept, draft }
  }
  const [draft, fresh] = [draftOf(direction, resumed, amount), { reference: newReference(), newSince: new Date().toISOString() }]
  return {
    draft,
    fresh,
    way: draft && wayOf(draft),
    fields: draft ? fieldsOf(draft) : { amount, to: '', reference: fresh.reference },
  }
}

export function useTexts(direction: Direction, resumed: string, amount: string): Texts {
  const [state, setState] = useState(() => start(direction, resumed, amount))
  const { fields, fresh, way } = state
  const forget = (): void => history.replaceState(null, '')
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
    choose({ name, network: { home } }, from, to) {
      const [isDeposit, route] = [from === home, from === home ? to : from]
      const chosen: Way = isDeposit ? { fast: way?.fast } : { onward: to === home ? undefined : to }
      const link = onLedger(route === name ? undefined : route, formLink(isDeposit ? 'deposits' : 'payouts'))
      history.pushState({ fields, fresh, way: chosen }, '', link)
      if (route === name) dispatchEvent(new HashChangeEvent('hashchange'))
      else location.reload()
    },
    swap() {
      location.hash = swapLink(direction)
      const isBlank = !fields.amount && !fields.to && fields.reference === fresh.reference
      if (!isBlank) history.replaceState({ fields, fresh }, '')
    },
  }
}

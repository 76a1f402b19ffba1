// Amounts as people type them. Many phones' keypads have a comma and no point, so either marks the decimals.
import type { Amount } from '@trestle/sdk'
import { nameStray } from '../stray.ts'

/** Much of the world writes a thousand as 1.000, and the rest as 1,000. */
const isAmbiguous = (text: string): boolean => /^0*[1-9]\d*[.,]\d{3}$/.test(text)

/** Says why a text is no amount. */
function flawOf(text: string): string {
  const example = 'Enter an amount such as 1250.50 or 1250,50'
  if (/^[-−]/.test(text)) return 'An amount cannot be negative.'
  const [stray] = /[\p{L}\p{S}]+|[^\d.,\p{Zs}'’]/u.exec(text) ?? []
  if (stray) return `${example}, without ${nameStray(stray)}.`
  if (/^\d*[.,]\d{7,}$/.test(text)) return 'An amount has at most six decimals.'
  if (/^\d{13,}([.,]\d*)?$/.test(text)) return 'That amount is too large.'
  return /\d/.test(text) ? `${example}, with nothing between the thousands.` : `${example}.`
}

/** Returns the amount that a text means, or else what is wrong with the text. */
export function readAmount(typed: string): { amount?: Amount; problem?: string } {
  const text = typed.trim()
  const [, whole = '', mark = '', fraction = ''] = /^(\d{0,12})(?:([.,])(\d{0,6}))?$/.exec(text) ?? []
  if (!whole && !fraction) return { problem: flawOf(text) }
  if (!isAmbiguous(text)) return { amount: [whole || '0', fraction].filter(Boolean).join('.') }
  const [name, asFraction] = [mark === ',' ? 'comma' : 'point', text.endsWith('0') ? text.slice(0, -1) : `${text}0`]
  return {
    problem: `${text} can be read in two ways. Enter ${whole}${fraction} if the ${name} marks thousands, or else ${asFraction}.`,
  }
}

/** Writes an amount so that {@link readAmount} accepts it. */
export const writeAmount = (amount: Amount): string => (isAmbiguous(amount) || /\.\d$/.test(amount) ? `${amount}0` : amount)

// A reference that looks the same as another must not pay a second time. The rule is that of the Go package `transfer`, and both
// are tested against transfer/testdata/references.json.
import { type Hash, keccak256, stringToBytes } from 'viem'
import { RefusedError } from './errors.ts'
import { type Numbered, numberedProblem, numberedRef } from './numbered.ts'

/** Your name for a payment: a text, or a number in a series. It is the idempotency key for its sender and direction. */
export type Reference = string | Numbered

/** A reference as the ledger shows it. That of a text is the Keccak-256 hash of its UTF-8, even if the text looks like hex. */
export function refOf(reference: Reference): Hash {
  if (typeof reference === 'string') return keccak256(stringToBytes(reference))
  validateReference(reference)
  return numberedRef(reference)
}

/** Refuses what could never have named a payment. */
export function validateReference(reference: Reference): void {
  if (reference === '') throw new RefusedError('There is no reference, which is what keeps an order from being paid twice.')
  // UTF-8 has no form for half a surrogate pair, so different references would share a hash, and change when stored.
  if (typeof reference === 'string' && /\p{Surrogate}/u.test(reference)) {
    throw new RefusedError(`The reference ${JSON.stringify(reference)} is not valid Unicode. Was it cut within a character?`)
  }
  const problem = typeof reference !== 'string' && numberedProblem(reference)
  if (problem) throw new RefusedError(problem)
}

const unseen = String.raw`\p{White_Space}\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\u2800\uFFFC\uFFFD`
const emoji = String.raw`\u2190-\u27FF\u2801-\u2BFF\u{1F000}-\u{1FAFF}\xA9\xAE\u203C\u2049\u2122\u2139\u3030\u303D\u3297\u3299`
/** A variation selector may follow a character that it can vary. */
const selector = [
  String.raw`(?<=[${emoji}])[\uFE0E\uFE0F]`,
  String.raw`(?<=[0-9#*])[\uFE0E\uFE0F](?=\u20E3)`,
  String.raw`(?<=\p{L})(?<=[\p{sc=Han}\p{sc=Mongolian}])(?![\uFE0E\uFE0F])\p{Variation_Selector}`,
].join('|')
/** Persian and Indic words and some emoji have a joiner or a non-joiner between two visible characters, not both of ASCII. */
const joiner = String.raw`(?<=[^${unseen}]|${selector})(?!(?<=\p{ASCII}).\p{ASCII})[\u200C\u200D](?=[^${unseen}])`
const stray = new RegExp(`(?! |${selector}|${joiner})[${unseen}]`, 'gu')

/** The text as its writer meant it. A reference is clean if this leaves it as it is. */
export function cleanReference(reference: string): string {
  const spaced = reference.normalize('NFC').replace(stray, (found) => (/\p{White_Space}/u.test(found) ? ' ' : ''))
  return spaced.replace(/^ +| +$/g, '').normalize('NFC')
}

/** Says why a reference cannot name a new payment, or returns nothing if it is clean. */
export function referenceProblem(reference: string): string | undefined {
  const clean = cleanReference(reference)
  if (clean === reference) return undefined
  const subject = `The reference ${spell(reference)}`
  // No clean form is offered for this one, since it would lack a letter.
  if (reference.includes('\uFFFD'))
    return `${subject} has a replacement character (U+FFFD), so it was read in the wrong encoding.`
  const advice = clean === '' ? 'one with visible characters' : spell(clean)
  return `${subject} ${flawOf(reference)}, so it could be paid again under one that looks the same. Use ${advice}.`
}

function flawOf(reference: string): string {
  if (reference.startsWith(' ')) return 'begins with a space'
  const [character] = reference.match(stray) ?? []
  if (character) return `has ${nameOf(character)} (U+${codeOf(character)})`
  return reference.endsWith(' ') ? 'ends with a space' : "is not in Unicode's composed form (NFC)"
}

function nameOf(character: string): string {
  if (character === '\r') return 'a carriage return'
  if (character === '\uFEFF') return 'a byte order mark'
  if (/\p{White_Space}/u.test(character)) return 'white space other than a plain space'
  return /\p{Cc}/u.test(character) ? 'a control character' : 'an invisible character'
}

/** The unclean spellings in which a file is likely to have held a clean reference. Earlier releases paid those as they were. */
export function twinsOf(reference: string): string[] {
  if (referenceProblem(reference)) return []
  return [...new Set([reference, reference.normalize('NFD')])]
    .flatMap((text) => [text, `\uFEFF${text}`])
    .flatMap((text) => [text, `${text}\r`, `${text} `, `${text} \r`])
    .slice(1)
}

/** A character that keyboards write both with and without the selector of emoji, and any selector that it has. */
const selectable = new RegExp(String.raw`([${emoji}]|[0-9#*](?=[\uFE0E\uFE0F]?\u20E3))[\uFE0E\uFE0F]?`, 'gu')
/** A text with more of those is tried only with no selector and with all. */
const mostSelectable = 4

/** The other clean spellings of a text whose emoji have or lack their selectors. They look the same, so only one may be paid. */
export function emojiTwinsOf(reference: string): string[] {
  const count = reference.match(selectable)?.length ?? 0
  const spelled = (isSelected: (place: number) => unknown): string => {
    let place = 0
    return reference.replace(selectable, (_, base) => (isSelected(place++) ? `${base}\uFE0F` : base))
  }
  const forms =
    count > mostSelectable
      ? [spelled(() => false), spelled(() => true)]
      : Array.from({ length: 2 ** count }, (_, bits) => spelled((place) => (bits >> place) & 1))
  return forms.filter((form) => form !== reference)
}

/** Quotes a reference, and shows its invisible characters. */
export function spell(reference: Reference): string {
  if (typeof reference !== 'string') return `number ${reference.number} of series ${reference.series}`
  return `"${reference.replace(stray, (character) => `\\u{${codeOf(character)}}`)}"`
}

const codeOf = (character: string) => (character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, '0')

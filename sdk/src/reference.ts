// A reference that looks the same as another must not pay a second time. The rule is that of the Go package `transfer`, and both
// are tested against transfer/testdata/references.json.
import { type Hash, keccak256, stringToBytes } from 'viem'

/** A reference as the ledger shows it: the Keccak-256 hash of its UTF-8 text, even if that text looks like hex. */
export function refOf(reference: string): Hash {
  return keccak256(stringToBytes(reference))
}

const unseen = String.raw`\p{White_Space}\p{Cc}\p{Cf}\uFFFD`
/** Persian and Indic words and some emoji are spelled with a joiner or a non-joiner between two visible characters. */
const joiner = String.raw`(?<=[^${unseen}])[\u200C\u200D](?=[^${unseen}])`
const stray = new RegExp(`(?! |${joiner})[${unseen}]`, 'gu')

/** The text as its writer meant it. A reference is clean if this leaves it as it is. */
export function cleanReference(reference: string): string {
  const spaced = reference.replace(stray, (character) => (/\p{White_Space}/u.test(character) ? ' ' : ''))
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

/** Quotes a reference, and shows its invisible characters. */
export function spell(reference: string): string {
  return `"${reference.replace(stray, (character) => `\\u{${codeOf(character)}}`)}"`
}

const codeOf = (character: string) => (character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, '0')

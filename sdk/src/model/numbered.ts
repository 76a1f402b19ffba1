// Numbered references. The rules are those of the Go package `transfer`, and both are tested against
// transfer/testdata/numbered.json.
import { type Hash, stringToBytes, stringToHex, toHex } from 'viem'
import { RefusedError } from './errors.ts'

/** A number in one of its sender's series. It never equals a text, and costs far less gas when numbers are used in order. */
export type Numbered = {
  /** 1 to 18 letters, digits, dots, hyphens or underscores, or `0x` and 18 bytes in hex. */
  series: string
  number: number
}

/** The series that a command or a URL means by a number alone. */
export const defaultSeries = 'default'
/** The series that Brindle keeps beside an account's balance. A sponsor sends its burns at the least gas. */
export const windowSeries = 'window'
/** A number of the window may be this far above the highest that was used, and expires once it is this far below. */
export const windowSize = 64

const maxNumber = 2 ** 48 - 2
const marker = '0xff54726573746c65'
const windowPrefix = `${marker}${'00'.repeat(18)}` as const
const seriesForm = /^(0x[0-9a-fA-F]{36}|(?!0x)[\w.-]{1,18})$/

/** Enough of a series' 18 bytes to tell it from its sender's others. */
const leastRandomBytes = 5

/**
 * Returns a series that nobody has used. Take one whenever your counter may have gone back, as after a restore. It belongs to the
 * route that you name, or else to the first.
 */
export function newSeries(route?: string): string {
  const series = crypto.getRandomValues(new Uint8Array(18))
  const start = stringToBytes(route ? `${route.toLowerCase()}.` : '')
  if (start.length > series.length - leastRandomBytes) {
    throw new RefusedError(`The name ${route} leaves no room for a random series. Use texts, or the series default.`)
  }
  series.set(start)
  return toHex(series)
}

/** Says why something is not a numbered reference, or returns nothing if it is one. */
export function numberedProblem(numbered: Numbered): string | undefined {
  const { series, number } = Object(numbered)
  if (typeof series !== 'string' || !seriesForm.test(series)) {
    return `${JSON.stringify(series)} is not a series. Use 1 to 18 letters, digits, dots, hyphens or underscores, or 0x and 36 hex digits.`
  }
  if (Number.isInteger(number) && number >= 0 && number <= maxNumber) return undefined
  return `${JSON.stringify(number)} is not a reference's number. Use a whole number from 0 to ${maxNumber}, without quotes.`
}

export function numberedRef({ series, number }: Numbered): Hash {
  const digits = number.toString(16).padStart(12, '0')
  if (series === windowSeries) return `${windowPrefix}${digits}`
  const bytes = series.startsWith('0x') ? series.toLowerCase() : stringToHex(series, { size: 18 })
  return `${marker}${bytes.slice(2)}${digits}`
}

export const isNumbered = (ref: Hash): boolean => ref.startsWith(marker)
export const isInWindow = (ref: Hash): boolean => ref.startsWith(windowPrefix)
export const numberOf = (ref: Hash): number => Number.parseInt(ref.slice(-12), 16)
export const isSameSeries = (a: Hash, b: Hash): boolean => a.startsWith(b.slice(0, -12))
export const refPlus = (ref: Hash, count: number): Hash => toHex(BigInt(ref) + BigInt(count), { size: 32 })

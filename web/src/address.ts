import { isAddress } from 'viem'
import { nameStray } from './stray.ts'

/** Says why a text is not an address. */
export function addressProblem(text: string): string | undefined {
  if (isAddress(text)) return undefined
  if (!/^\P{ASCII}*0x/u.test(text)) return 'That is not an address, which begins with 0x.'
  const [stray] = /[^0-9a-f]/iu.exec(text.replace('0x', '')) ?? []
  if (stray) return `That address has ${nameStray(stray)} in it, and an address has only 0 to 9 and a to f.`
  if (text.length !== 42) return `That address has ${text.length - 2} characters after 0x, and needs 40.`
  return 'That address has a typing mistake, because its capitals do not match its checksum.'
}

/** Names a character that does not belong in a text. One that shows as nothing, or as a blank, is named by its code point. */
export function nameStray(character: string): string {
  if (character === ' ') return 'a space'
  if (/^[\p{L}\p{N}\p{P}\p{S}]/u.test(character) && !/[\p{Default_Ignorable_Code_Point}\u2800]/u.test(character))
    return `“${character}”`
  return `an invisible character (U+${(character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, '0')})`
}

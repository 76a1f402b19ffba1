// docs/api.md: a 404, or an empty list, is never lag. No doubt is allowed, since a node had shown each transfer before the question.
export function newestIsNeverDenied(h, broke) {
  const wasReplaced = ({ block, at }) => h.reorgs.some(({ asked, orphaned }) => asked <= at && orphaned.includes(block))
  for (const answer of h.newest) if (answer.unknown && !wasReplaced(answer)) broke('it denies a transfer that was in a block', answer)
  const found = h.newest.filter((answer) => answer.found)
  if (new Set(found.map(({ by, ref }) => `${by} ${Boolean(ref)}`)).size < 5) broke('not every way of asking found one')
  return `${h.newest.length} questions: ${found.length} found, ${h.newest.filter(({ unknown }) => unknown).length} denied`
}

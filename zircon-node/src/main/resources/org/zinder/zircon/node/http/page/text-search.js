// Finds a phrase in a document, across elements, ignoring case, accents, the style of quotes and the amount of space.

const foldedCharacters = new Map(Object.entries({ "‘": "'", "’": "'", "“": '"', "”": '"' }));

function foldCharacter(character) {
  if (!foldedCharacters.has(character)) {
    const folded = character.normalize("NFKD").toUpperCase().replace(/[\p{Mn}\p{Cf}\u0640]/gu, "");
    foldedCharacters.set(character, folded.replace(/\s/g, " "));
  }
  return foldedCharacters.get(character);
}

export function foldText(text) {
  return [...text].map(foldCharacter).join("").replace(/ +/g, " ");
}

/** Returns a Range for each match in `body`. */
export function findMatches(body, query) {
  const phrase = foldText(query);
  if (phrase === "") return [];
  const { text, positions } = indexText(body);
  const ranges = [];
  for (let index = text.indexOf(phrase); index >= 0; index = text.indexOf(phrase, index + phrase.length)) {
    const [first, last] = [positions[index], positions[index + phrase.length - 1]];
    const range = body.ownerDocument.createRange();
    range.setStart(first.node, first.start);
    range.setEnd(last.node, last.end);
    ranges.push(range);
  }
  return ranges;
}

/** Returns the folded text of `body`, and for each of its code units the source character's node and offsets. */
function indexText(body) {
  const units = [];
  const positions = [];
  const addText = (folded, position) => {
    for (const unit of folded.split("")) {
      if (unit === " " && units.at(-1) === " ") continue;
      units.push(unit);
      positions.push(position);
    }
  };
  const walker = body.ownerDocument.createTreeWalker(body, NodeFilter.SHOW_TEXT | NodeFilter.SHOW_ELEMENT);
  for (let node = walker.nextNode(); node !== null; node = walker.nextNode()) {
    if (/^(br|p|div|li|td|h\d)$/.test(node.localName)) addText(" ", { node, start: 0, end: 0 });
    if (node.nodeType !== Node.TEXT_NODE || node.parentElement.closest("style, [hidden], .zircon-section-end")) continue;
    let offset = 0;
    for (const character of node.data) {
      addText(foldCharacter(character), { node, start: offset, end: (offset += character.length) });
    }
  }
  return { text: units.join(""), positions };
}

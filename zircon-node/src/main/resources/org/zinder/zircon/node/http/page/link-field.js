// The field into which links are pasted. The node parses the text.

/** Pasted text that has a scheme or a long id is a link. Anything else may be a path or a correction. */
const LINK_PATTERN = /:\/\/|zircon:|[a-z0-9]{60}/i;

export class LinkField {
  #input;

  /** `openLink(text)` receives the submitted text. */
  constructor(form, openLink) {
    this.#input = form.querySelector("input");
    form.onsubmit = (event) => {
      event.preventDefault();
      openLink(this.#input.value);
    };
    form.onpaste = (event) => {
      if (LINK_PATTERN.test(event.clipboardData.getData("text"))) this.#input.select();
    };
  }

  showLink(text) {
    this.#input.value = text;
    // The reading keys must not go to this field, and a phone's keyboard must close.
    this.#input.blur();
  }

  focus() {
    this.#input.focus();
  }

  /** The undo history belongs to the element, and no API clears it. */
  discardUndoHistory() {
    const replacement = this.#input.cloneNode();
    this.#input.replaceWith(replacement);
    this.#input = replacement;
  }
}
